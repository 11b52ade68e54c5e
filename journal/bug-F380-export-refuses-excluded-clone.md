# An export refused the user's excluded clone once the copy's version was deleted

**Found.** By the tester of the transfers' last fixes. It was a regression from F314.

**Cause.** Any file in it whose mtime had been set counted as exported.

**Fix.** Only the excluded path's own times count. An exported directory to which the user has added an entry, and which the version lacks, therefore counts as the user's.

**Test.** `tests/integration/test_export_versions.py`: `test_excluded_files_of_the_user_stay_in_the_copy_of_a_deleted_version`.
