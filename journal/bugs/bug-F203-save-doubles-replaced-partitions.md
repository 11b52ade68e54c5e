# Two saves that replaced one Parquet partition doubled its rows

**Found.** By the second tester of the transfers, retesting the fixes. Two runs of one version used
`existing_data_behavior="delete_matching"`, and both saves succeeded.

**Cause.** The fix of F170 exempted every directory that the run had seen, and removing a part that is already gone is no
conflict.

**Fix.** If the base lacks a part that the run has removed, other parts in that directory refuse the save, also with
`--overwrite`, unless the save is a repeat.

**Test.** `test_save.py`: `test_partition_is_replaced_by_only_one_of_two_runs`.

[F215](bug-F215-two-saves-replace-one-part.md) replaced this rule with one for any format.

Any tester, reviewer or developer that this file credits was a model.
