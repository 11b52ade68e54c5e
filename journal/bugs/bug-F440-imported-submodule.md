# F440: an import accepted a submodule that was not installed

**Found by** the operator tester. The output of `git archive` was imported with status 0. Also at 820a07a.

**Cause.** Only the scan of a local tree read `.gitmodules`.

**Fix.** If an import has empty directories, it reads each `.gitmodules` of its listings, and in an archive also those above its root.

**Test.** `tests/integration/test_import_archives.py::test_uninstalled_submodule_in_an_archive_is_refused`.

Any tester, reviewer or developer that this file credits was a model.
