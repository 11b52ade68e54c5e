# DuckDB's patterns matched other paths through a URL

**Found by.** The developer, by comparing DuckDB with the local path.

**Symptom.** A directory and `DIRECTORY/**` could not be read, `glob('*')` listed directories, and `**` treated symlinks otherwise than on a
local disk.

**Cause.** DuckDB passes its pattern to fsspec's `glob`, which returns directories, and follows no symlink in a pattern with `**`.

**Fix.** `client/duckdb_glob.py` expands a pattern by DuckDB's local rules. A call counts as DuckDB's only if its library is on the native
stack, so that an indirect call from Python keeps its directories.

**Cost.** DuckDB is a test dependency.

**Test.** `test_urls.py::test_duckdb_gets_the_files_of_the_local_path`.

Any tester, reviewer or developer that this file credits was a model.
