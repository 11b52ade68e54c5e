# F452: an archive's file entry hid the members below it

**Found by** the operator tester. A zip file's directory entry had no final slash, and the import omitted its files with status 0. Also at 820a07a.

**Cause.** In fsspec's index, the entry replaces the implied directory.

**Fix.** A file above another member is refused.

**Test.** `tests/integration/test_import_archives.py::test_file_entry_that_hides_members_is_refused`.

Any tester, reviewer or developer that this file credits was a model.
