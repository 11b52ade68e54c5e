# F365: after `rm -rf results/*`, a rerun read fill values

**Found by** the tester of the clients. A run had rewritten a Zarr array's chunks. With only `.pinch-overlay` left, the next run summed 0, with status 0. Also at 820a07a.

**Cause.** A rewrite is a record of a deletion and an ordinary file. The record applied without the file.

**Fix.** A mount refuses a directory that lacks a file which its state records as a replacement, with status 2. That mark is written only when a mount closes, so a kill between a deletion and its record refuses nothing.

**Test.** `tests/integration/test_mount_command.py::test_removed_replacement_is_absent_only_if_a_mount_has_removed_it`.

**Cost.** The state of an earlier release, or of a killed `pinch mount`, has no such marks until the next writer. A missing file then still counts as deleted.
