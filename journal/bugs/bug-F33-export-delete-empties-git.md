# `export --delete` destroyed commits

**Found.** By the transfer tester. If the version had a `.git`, the later branches and objects in the destination's were
deleted.

**Cause.** Only the last name of a path was compared with `.git`.

**Fix.** `--delete` does not apply below any `.git` or `.pinch-overlay`. `--overwrite` still replaces and removes the files
there that the cluster has.

**Test.** `tests/integration/test_export_versions.py`: `test_delete_spares_a_repository_that_the_version_has`.

Any tester, reviewer or developer that this file credits was a model.
