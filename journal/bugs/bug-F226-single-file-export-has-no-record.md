# A file that was exported alone passed for the user's own

**Found.** By the developer of the transfers, from a lead. A chunk of another dataset, or of a version that was then deleted, was exported
into a copy. The next export of the whole version kept it, with status 0.

**Cause.** Only directories got a record.

**Fix.** Such a file gets the extended attribute itself, before its rename. It is of unknown origin unless an existing version of the
dataset has it at that path.

**Test.** `tests/integration/test_export_versions.py`: `test_export_of_a_single_file_is_not_taken_for_the_users`.

**Cost and limits.** One `getxattr` for each path that the version lacks. Keeping such a file on purpose needs `--keep-extra`.

Any tester, reviewer or developer that this file credits was a model.
