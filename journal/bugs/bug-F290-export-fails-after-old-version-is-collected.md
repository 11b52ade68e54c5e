# An export failed if the copy's version was collected meanwhile

**Found.** By the tester of the transfers' fixes. It exited with 69, and named the intact new version. It was a regression from F234.

**Cause.** An export reads other versions' manifests, but is registered only for its own.

**Fix.** After an error, the plan is made again if one of the versions that it listed has been deleted.

**Test.** `tests/integration/test_export_versions.py`: `test_copy_is_updated_while_its_version_is_collected`.

**Cost and limits.** The missing page may delay the export by up to `--timeout`.

Any tester, reviewer or developer that this file credits was a model.
