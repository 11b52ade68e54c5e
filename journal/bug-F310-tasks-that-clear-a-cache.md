# Tasks that clear a common directory with a Parquet file are refused

**Found.** By the second tester of the transfers' fixes. Tasks each remove `cache/old.parquet` with its directory and write `sub-N/trials.parquet`.
The second save exits with 2, as it does after `rm best.json` and `seed=N/metrics.json`. It is a remainder of F286, and worked at 820a07a.

**Cause.** Removed and new directories count as their parent, and every file in a directory `KEY=VALUE` counts as a part.

**Attempt.** Open. Climbing only through directories `KEY=VALUE` saved the first case, but also saved two runs that each repartition `table/2020/` into
other directories, which duplicates the rows. It was undone. Left to try: compare the Parquet schemas of the removed and the new files.

**Test.** `tests/integration/test_save_conflicts.py`: `test_tasks_that_clear_a_common_cache_save_their_own_results`, an expected failure.
`test_two_runs_that_repartition_a_table_conflict` fails with the attempt.

**Cost and limits.** Nothing is lost, and the refusal names the path to exclude.
