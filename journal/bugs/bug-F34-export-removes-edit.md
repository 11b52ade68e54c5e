# `export --overwrite` removed an edit

**Found.** By the transfer tester. A file that was edited while the export hashed the other old files was removed with the
edit.

**Cause.** The file's size and time were recorded after all hashing.

**Fix.** They are recorded before it, with the ctime, and compared when the removal is planned, before the first removal, and
before the file's own.

**Test.** `tests/integration/test_export_versions.py`: `test_file_that_is_edited_just_after_it_was_hashed_is_not_removed`.

**Cost and limits.** One more `lstat` for each removed file.

Any tester, reviewer or developer that this file credits was a model.
