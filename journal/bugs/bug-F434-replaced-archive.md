# F434: an archive that was replaced during its import was read at the old offsets

**Found by** the operator tester. The import exited with 0, and its files had tar headers and other members' bytes.

**Cause.** The second read and the second scan used the first index.

**Fix.** The archive is opened, indexed and checked again before them.

**Test.** `tests/integration/test_import_archives.py::test_archive_that_is_rewritten_during_the_import_is_refused`.

**Cost and limits.** One more index, which for a compressed tar file reads all of it.

Any tester, reviewer or developer that this file credits was a model.
