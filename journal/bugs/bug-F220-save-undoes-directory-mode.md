# A save undid a later version's mode of a directory

**Found.** By the developer of the transfers, from a lead. Two runs of one version set 700 and 750, and the second save won silently.

**Cause.** A change of metadata was never a conflict.

**Fix.** Without `--overwrite`, the base must have the mode of the run's version or the new one.

**Test.** `tests/integration/test_save_conflicts.py`: `test_later_mode_of_a_directory_is_replaced_only_with_overwrite`.

**Cost and limits.** If the run's version is deleted, a changed mode needs `--overwrite`.

Any tester, reviewer or developer that this file credits was a model.
