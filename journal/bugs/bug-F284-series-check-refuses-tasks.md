# The check for shorter series refused tasks and corrections

**Found.** By the tester of the transfers' fixes. A task with fewer equal copies of numbered files, a corrected `sub-01.csv`, and a repeated save after
deleted versions exited with 2. It was a regression from F40's second attempt.

**Cause.** Any names that differ in numbers counted as one result, and a deleted version's writes as the next one's.

**Fix.** A series is one result only if it has the names of a table's parts, or if the same command overwrites it. Files that the last run wrote and
that the base has with their mtimes are a repeated save, which is not checked.

**Test.** `tests/integration/test_save_conflicts.py`: `test_first_of_several_numbered_files_is_copied_and_corrected`,
`test_save_is_repeated_after_its_version_is_deleted` and `test_same_command_with_fewer_numbered_files_is_refused`.

**Cost and limits.** A rerun with other arguments keeps the earlier `cluster_3.npy`, as it would on a local disk. Updating only `part-0` of parts
that one version wrote equals a shorter rerun, and needs `pinch publish --base`.

Any tester, reviewer or developer that this file credits was a model.
