# An export failed because another version's manifest was lost

**Found.** By the core tester. After a restore had listed a collected version again, `export --overwrite` of an intact one exited with 69, and named the intact one. It was a regression from F234.

**Cause.** The search for replaced files read every version, and errors named the exported one.

**Fix.** The search ends once every file is matched. A version whose manifest is unavailable counts as deleted, and a replaced file that matches no other version is then refused as a possible last copy. Errors name
the page's own version.

**Test.** `tests/integration/test_export_versions.py`: `test_copy_is_updated_although_another_versions_manifest_is_lost`.

**Cost and limits.** With files of the user's in the copy, the export still waits up to `--timeout` for each 16 such versions.

Any tester, reviewer or developer that this file credits was a model.
