# A truncated or corrupt file counted as a copy

**Found.** It was a recorded limit of [the audit](../audit.md). `status --check` passed while one more loss was fatal.

**Cause.** The audit compared only names.

**Fix.** A node inspects its files before it lists them (`server/storage/inspection.py`). Every write advances a file's ctime,
so one stored time for each dataset shows which files are unchanged since they were hashed. The node remembers the status of
those that it has written or hashed since, and hashes the rest from the disk. For files of an earlier release, the start of the
scrub pass is that time, as far as the pass has come.

**Rejected.** A stamp in an extended attribute or in the mtime changes the ctime itself, and tools restore an mtime. A table of
all files' statuses has a row for each chunk.

**Test.** `tests/faults/test_unknown_health.py::test_first_check_after_the_damage_names_the_file`;
`tests/unit/test_audit_logic.py::test_inspection_hashes_only_what_has_changed_also_after_a_restart`.

**Cost.** [Measured with the append](bug-K1-append-inherits-damage.md). After an upgrade, a copy of its data directory or a step
back of its clock, a node hashes the files for which it has no evidence.
