# An export keeps a deleted version's excluded directory to which the user has added a file (open)

**Found.** By the tester of the transfers' last fixes. It is a remainder of F314, and needs an exclusion of a directory that the exported version lacks.

**Cause.** The new entry makes the directory's ctime equal its mtime, so it counts as the user's.

**Test.** `tests/integration/test_export_versions.py`: `test_excluded_directory_of_a_deleted_version_with_a_user_file_is_refused`, an expected failure.

## Attempts

Refusing the directory for any file in it whose mtime was set refused the user's own clone with a virtual environment, and was undone ([F380](bug-F380-export-refuses-excluded-clone.md)).

**Fix left to try.** Record when an export ends, and count a file only if its ctime is not later.
