# A directory with a chunk's name left its node dead

**Found.** By the cluster tester, once.

**Cause.** The directory was quarantined like a file. After the repair, `unlink` failed on it, which counted as a disk fault, and
again at each restart.

**Fix.** A directory counts as an absent chunk. A write or deletion that meets one renames it to `quarantine/directory-ID`, where
it stays.

**Test.** `tests/faults/test_unknown_health.py::test_directory_with_a_chunks_name_is_kept_and_fails_no_disk` and
`test_append_repairs_one_damaged_replica_and_refuses_two`.

Any tester, reviewer or developer that this file credits was a model.
