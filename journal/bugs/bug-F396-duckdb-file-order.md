# DuckDB reads a pattern's files in another order through a URL

**Found by.** The tester of the handles' fixes. A variant of F340. It is partly fixed.

**Symptom.** `read_csv('ROOT/**/*.csv')` gave the same rows in another order than on a local path. An existing path with brackets was not found, and
`*/../top.csv` and `**/**/x.csv` gave a file twice.

**Cause.** On a local disk, DuckDB 2.0 expands one directory at a time and sorts only its first batch. It also falls back to the literal path, cancels `..`
in a pattern, and refuses a second `**`.

**Fix.** `client/duckdb_glob.py` follows the last three rules. The order is open.

## Attempts

The expansion returned its files by directory, as DuckDB does locally. The tester's script still got them sorted by their whole path.

A pattern with `**` was refused only if its order by directory differs from the sorted one. With DuckDB 2.0.1, flat directories and hive partitions have the same order either way, and were still read.
But `SELECT sum(x)` over `sub-*/**/*.csv` failed for a BIDS subject with `sub-01_scans.csv` beside `eeg/`, which 820a07a answers correctly. The file system does not see whether a query depends on the order, so it was not kept.

## Proof

DuckDB sorts what any fsspec file system returns: a `glob` that returned `b, c, a` gave `a, b, c`. Other names would change the `filename` column and
hive partitions, and a refusal stops ordinary queries that do not depend on the order. No fix is left to try.

**Test.** `test_urls.py::test_duckdb_reads_a_path_with_brackets_and_no_file_twice`. Expected failure: `test_duckdb_reads_files_in_the_local_order`.

Any tester, reviewer or developer that this file credits was a model.
