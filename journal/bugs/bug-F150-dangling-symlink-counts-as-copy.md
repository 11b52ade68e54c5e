# A symlink without a target counted as a copy

**Found.** By the cluster tester. With both replicas of a chunk linked to a disk that was gone, `status --check` passed and an
append committed.

**Cause.** The inspection skipped a name without a status, and the listing counted every name.

**Fix.** Only a name that leads to a regular file is listed. The others start a repair and enter the dataset's fingerprint, since
a target disappears without a change of the directory. Quarantining the link was ruled out: a relative one would not survive the
move, and its disk may return.

**Test.** `tests/faults/test_unknown_health.py::test_check_finds_symlinks_whose_targets_have_disappeared` and
`test_append_repairs_one_damaged_replica_and_refuses_two`.

Any tester, reviewer or developer that this file credits was a model.
