# Libraries lost symlinked parts of a URL

**Found by.** The handles tester.

**Symptom.** `pandas.read_parquet` of a URL gave 1,000 rows for 2,000 if a part or a partition was a symlink, and
`xarray.open_mfdataset` omitted a linked subject.

**Cause.** The file system imitated fsspec's `LocalFileSystem`, which lists a symlink as "other". For a local path, pyarrow, xarray and
DuckDB do not use that class, and follow links.

**Fix.** `find` and `glob` follow links for those callers (`client/callers.py`). Following them for everyone was the first plan, but
dask and `fsspec.open_files` do use `LocalFileSystem`: a `latest` link would then have doubled rows that the local path gives once. The
cost is a check of the caller's frame, so an unknown library gets fsspec's local behavior. F340 has DuckDB's patterns.

**Test.** `test_urls.py::test_listings_equal_those_of_the_local_path`.

Any tester, reviewer or developer that this file credits was a model.
