# F564: `export --delete` omitted a directory that had become empty

**Found by** the tester of public reports.

**Cause.** The objects that were about to be removed counted as that directory's.

**Fix.** Only the objects that stay count.

**Test.** `tests/integration/test_bucket_export.py::test_directory_that_loses_its_last_object_gets_a_marker`.

Any tester, reviewer or developer that this file credits was a model.
