# `verify NAME/FILE DIRECTORY` accepted any directory

**Found.** By the transfer tester. It printed that the directory equals the version, with status 0, which permits deleting
it.

**Cause.** Nothing listed the directory if the location was a file.

**Fix.** Its other paths are `extra`. So is a `.pinch-overlay` that has the only copy of a patch.

**Test.** `tests/integration/test_export_versions.py`: `test_verify_of_one_file_reports_the_rest_of_the_directory`.

Any tester, reviewer or developer that this file credits was a model.
