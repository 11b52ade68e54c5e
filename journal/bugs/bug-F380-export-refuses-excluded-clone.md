# An export refused the user's excluded clone once the copy's version was deleted

**Found.** By the tester of the transfers' last fixes. It was a regression from F314.

**Cause.** Any file in it whose mtime had been set counted as exported.

**Fix.** Only the excluded path's own times count, unless an export has written that directory ([F392](bug-F392-export-keeps-excluded-directory-with-user-file.md)).

**Test.** `tests/integration/test_export_versions.py`: `test_excluded_files_of_the_user_stay_in_the_copy_of_a_deleted_version`.

Any tester, reviewer or developer that this file credits was a model.
