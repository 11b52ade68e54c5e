# Tasks that clear a common directory with a Parquet file are refused

**Found.** By the second tester of the transfers' fixes. Tasks each remove `cache/old.parquet` with its directory and write `sub-N/trials.parquet`.
The second save exits with 2, as it does after `rm best.json` and `seed=N/metrics.json`. It is a remainder of F286, and worked at 820a07a.

**Cause.** Removed and new directories count as their parent, and every file in a directory `KEY=VALUE` counts as a part.

**Fix.** Partial. If the version has any file that is no part, no reader takes its root for one table. A later version's new top directory that the output lacks is then a separate result, unless it is `KEY=VALUE` and
has a table's files.

**Test.** `tests/integration/test_save_conflicts.py`: `test_tasks_that_clear_a_common_cache_save_their_own_results` and `test_table_at_the_root_is_replaced_by_only_one_of_two_runs`.
`test_tasks_that_clear_a_cache_below_the_root_save_their_own_results` is the expected failure.

**Cost and limits.** The remaining refusal loses nothing, and names the path to exclude. Two runs that each move a part's rows to a top directory of their own are both saved.

## Attempts

1. Climbing only through directories `KEY=VALUE` also saved two runs that each repartition `table/2020/`, which duplicates the rows. `test_two_runs_that_repartition_a_table_conflict` fails with it.
2. Comparing Parquet schemas was tried with pyarrow on three pairs, and was wrong for all. A cache of trials and the tasks' trials have one schema. A repartition drops its key's column, and a rerun may add a column.

## Proof

Below the root, `D/cache/old.parquet` and `D/sub-N/trials.parquet` have the paths, and may have the bytes, of the repartition in the first attempt's test. Only the reader decides whether `D` is one table.
No fix is left to try.
