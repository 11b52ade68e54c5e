# Tasks that clear a common directory with a Parquet file are refused

**Found.** By the second tester of the transfers' fixes. Tasks each remove `cache/old.parquet` with its directory and write `sub-N/trials.parquet`.
The second save exits with 2, as it does after `rm best.json` and `seed=N/metrics.json`. It is a remainder of F286, and worked at 820a07a.

**Cause.** Removed and new directories count as their parent, and every file in a directory `KEY=VALUE` counts as a part.

**Test.** Open. `tests/integration/test_save_conflicts.py`: `test_tasks_that_clear_a_common_cache_save_their_own_results` is the expected failure.

**Cost and limits.** Nothing is lost, and the refusal names the path to exclude.

## Attempts

1. Climbing only through directories `KEY=VALUE` also saved two runs that each repartition `table/2020/`, which duplicates the rows. `test_two_runs_that_repartition_a_table_conflict` fails with it.
2. Comparing Parquet schemas was tried with pyarrow on three pairs, and was wrong for all. A cache of trials and the tasks' trials have one schema. A repartition drops its key's column, and a rerun may add a column.
3. Taking each top directory for a separate result, if the version has files that are no parts, saved both cases. It duplicated the rows of a table with a README, and was undone ([F374](bug-F374-readme-disables-repartition-conflict.md)).

## Proof

`D/cache/old.parquet` and `D/sub-N/trials.parquet` have the paths, and may have the bytes, of the repartition in the first attempt's test. Only the reader decides whether `D` is one table.
No fix is left to try.

Any tester, reviewer or developer that this file credits was a model.
