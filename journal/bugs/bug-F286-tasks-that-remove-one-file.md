# Tasks that all removed one file were refused

**Found.** In a review of the promises that F215 changed. Of tasks that each removed a stale file and wrote their own result beside it, one was saved.

**Cause.** Every new file in a directory counted as a replacement of every removed one.

**Fix.** Only a table's parts replace each other (`table_parts.py`), since only they are concatenated by readers. Other files are merged, as
the runs would have left them on a shared disk.

**Test.** `tests/integration/test_save_conflicts.py`: `test_tasks_that_remove_the_same_file_save_their_own_results`.

**Cost and limits.** Parts are recognized by name. Two runs that replace `old.csv` with `a.csv` and `b.csv` are both saved. Tasks that all remove one
Parquet file and write others beside it equal two replacements, and must exclude it.

## Attempts

Any two files with one suffix were made to replace each other. The second of those two saves was then refused, but so were three of the four cases of the test above, such as tasks that remove `summary.csv` and
write `sub-N.csv`. Their paths have the same form, so it was not kept. The expected failure is `test_file_that_is_no_table_part_is_replaced_by_only_one_of_two_runs`.
