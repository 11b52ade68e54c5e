# F222: the upgrade runbook installed nothing

**Found by** the operator tester.

**Symptom.** `pip install --upgrade` of the new wheel exited with 0 and left the old code. `pinch --version` and `pinch_build_info` could not show it.

**Cause.** Every build had the version 0.1.0.

**Fix.** The version is 0.2.0.

**Test.** `test_unreleased_changes_have_a_version_that_no_release_has` in `tests/integration/test_operator_files.py`.

Any tester, reviewer or developer that this file credits was a model.
