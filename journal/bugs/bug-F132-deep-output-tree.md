# A deep output tree crashed the mount server

Found by the tester of clients and connectors. 600 nested directories gave a `RecursionError`, and status 69.

**Cause.** Paths, snapshots and their removal recurse once or twice for each level.

**Fix.** A mount raises the recursion limit above what `PATH_MAX` permits.

**Test.** `tests/integration/test_output_integrity.py::test_deep_directory_is_continued`.

Any tester, reviewer or developer that this file credits was a model.
