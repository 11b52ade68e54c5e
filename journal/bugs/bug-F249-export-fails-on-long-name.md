# An export removed the old files, and then failed on a long name

**Found.** By the operator tester. An imported name of 300 bytes, in a new directory, left the copy unfinished.

**Cause.** The comparison got `ENOENT` for the absent directory, so it never met the name.

**Fix.** Each long name that the copy lacks is first looked up in the destination. `ENAMETOOLONG` is a refusal.

**Test.** `tests/integration/test_import_archives.py`: `test_export_refuses_a_long_name_before_it_replaces_anything`.

**Cost and limits.** A file system that is mounted inside the destination may have a lower limit.

Any tester, reviewer or developer that this file credits was a model.
