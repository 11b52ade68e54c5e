# `save --from OUTPUT/table --into table` left out the run's deletions

**Found.** By the tester of the transfers' last fixes. A compacted table kept its old part, and had each row twice.

**Cause.** Only `publish` had the check of [F357](bug-F357-append-of-output-drops-deletions.md).

**Fix.** A save with `--into` has it too.

**Test.** `tests/integration/test_save_outputs.py`: `test_save_of_a_subdirectory_does_not_drop_its_deletions`.

Any tester, reviewer or developer that this file credits was a model.
