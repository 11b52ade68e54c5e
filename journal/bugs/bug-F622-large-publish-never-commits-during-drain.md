# F622: a publish of millions of changed files never committed during a migration

**Found** by a tester, which was a model.

**Symptom.** An append of 2,000,000 files repeated its comparison and its commit for as long as a drain lasted.

**Cause.** The comparison with the latest version came between the confirmation and the commit, and took longer than the 10 s between two epochs.

**Fix.** Its result is kept while the versions and the root are the same, so a retry only confirms with the new owners.

**Test.** `tests/faults/test_late_nodes.py::test_comparison_is_not_repeated_for_each_new_epoch`.
