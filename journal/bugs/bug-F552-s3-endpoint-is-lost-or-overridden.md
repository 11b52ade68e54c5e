# Clients of `{s3}` asked another store (F552, F555)

Found by a model tester. A standing dask worker summed fill values, and with `FSSPEC_S3_*` or fsspec's configuration files every file seemed absent. Both runs exited with 0.

**Cause.** The endpoint was only in `AWS_*`. s3fs prefers its own settings, and pickles only those.

**Fix.** `FSSPEC_S3A` has the endpoint, the keys and a neutral value for each option that selects others. s3fs applies it last, and a pickle keeps it.
The variables of obstore, GDAL and DuckDB that redirect a client are removed, and those that override botocore's file are set.
`FSSPEC_S3_*` was rejected: fsspec parses those values as JSON, so a key of only digits would be a number, and `s3a` settings would still win.

obstore's pickle has no endpoint, and no setting adds one. So the bucket's name now has capitals: MinIO refuses it with 400, which Zarr 3 raises, where 404 gave fill values.
No other store was tried, and one that answers 404 still gives them.

**Cost.** `client_kwargs` can no longer name another endpoint or keys in such a run: s3fs raises `TypeError` (F664), and has no other setting that a pickle keeps. Its own `endpoint_url`, `key` and `secret` can.

**Tests.** `tests/libraries/test_standing_workers.py::test_pickled_store_keeps_the_endpoint_of_s3`, and `tests/libraries/test_gateway_namespace.py`.
