# A save duplicated rows if the other replacement took two versions

**Found.** By the second tester of the transfers' fixes. One version removed a table's part and another added its replacement. A run's own
replacement was then saved too, and pyarrow read 20 rows instead of 10. It was a regression from F285.

**Cause.** F285 exempted every removal that came without a new part, whoever had made it.

**Fix.** The removing version must also have written a file that the output has with the same mtime, which shows that it is a save of this output.

**Test.** `tests/integration/test_save_conflicts.py`: `test_part_that_was_replaced_in_two_versions_conflicts`.

**Cost and limits.** A continued output whose earlier save only removed the part, or whose saved files have all been rewritten, is refused if it and
another version have added parts there. Excluding the removed path saves it.

Any tester, reviewer or developer that this file credits was a model.
