# A shorter rerun kept a numbered part with a custom prefix

**Found.** By the second tester of the transfers' fixes. A rerun wrote two of `day=1/trials-{0,1,2}.parquet`, and the table had 25 rows instead of 15.
F284 had reopened this case of F40.

**Cause.** Only the writers' default names counted as numbered parts.

**Fix.** Partial. In a directory `KEY=VALUE` or `NAME.parquet`, any numbered file with a table's suffix or DuckDB's prefix `data_` counts. Elsewhere,
`trials-0.parquet` cannot be told from `sub-01.parquet`, whose correction F284 permits.

**Test.** `tests/integration/test_save_conflicts.py`: `test_rerun_with_fewer_parts_of_a_partition_is_refused`. Its case in a plain directory is an expected failure.

**Cost and limits.** Correcting only the first of such files that one version wrote needs `pinch publish --base`.
