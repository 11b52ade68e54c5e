# F538: a save into another dataset omitted a relative virtual source

**Found by** the tester of studies. A run of the new version read fill values with status 0.

**Cause.** Only symlinks were checked for targets that are not saved.

**Fix.** The check of [references.md](../references.md).

**Test.** `tests/libraries/test_saved_references.py::test_saved_reference_gives_the_value_of_the_run`.

Any tester, reviewer or developer that this file credits was a model.
