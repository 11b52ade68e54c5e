# A shorter rerun kept a numbered part with a custom prefix

**Found.** By the second tester of the transfers' fixes. A rerun wrote two of `day=1/trials-{0,1,2}.parquet`, and the table had 25 rows instead of 15.
F284 had reopened this case of F40.

**Cause.** Only the writers' default names counted as numbered parts.

**Fix.** Partial. pyarrow, dask and DuckDB number parts from 0, also after a custom prefix. So numbered files with a table's suffix are parts in any directory if they start at 0. In a directory
`KEY=VALUE` or `NAME.parquet`, two or more are parts whatever their first number.

**Test.** `tests/integration/test_save_conflicts.py`: `test_rerun_with_fewer_parts_of_a_partition_is_refused` and `test_rerun_with_fewer_named_parts_is_refused`. The latter's series from 1 in a
plain directory is the expected failure.

**Cost and limits.** Correcting only `fold0.parquet`, of several folds that one version wrote, needs `pinch publish --base`.

## Attempts

Three rules without names were built, and each failed: see [F40](bug-F40-save-keeps-stale-chunks.md#attempts).

## Proof

One run writes `t-1.parquet` to `t-3.parquet`, and another command overwrites the first ones. That is a shorter rerun if the files are parts, and a correction if they are subjects. Both have the same
paths, schemas, versions and records, and the command's arguments mean nothing to Pinch. No fix is left to try.

Any tester, reviewer or developer that this file credits was a model.
