# Two repartitions of a table at the root were both saved

**Found.** By the tester of the transfers' last fixes. With a README beside the table, `*/*.parquet` had 24 rows instead of 12. It was a regression from an attempt at F310.

**Cause.** That attempt assumed that no reader takes a root with other files for one table, which is false for a glob.

**Fix.** It is undone, since F310 loses nothing.

**Test.** `tests/integration/test_save_conflicts.py`: `test_table_at_the_root_is_replaced_by_only_one_of_two_runs`.

Any tester, reviewer or developer that this file credits was a model.
