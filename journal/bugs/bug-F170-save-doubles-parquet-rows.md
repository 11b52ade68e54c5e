# A saved rerun doubled a Parquet table

**Found.** By the transfers tester, retesting the earlier fixes. pandas names parts by UUIDs and writes no marker file, so
both runs' parts were merged.

**Cause.** Only marker files identified a table.

**Fix.** A directory with such parts is refused if the base has others directly in it, unless the run has added to that
directory of its own version. Tasks with their own partitions still merge. Tasks that share one must use `publish --base`,
and a rerun with only other partitions is still merged.

**Test.** `test_save.py`: `test_parts_with_random_names_are_not_added_to_an_earlier_results`.

Any tester, reviewer or developer that this file credits was a model.
