# F513: `delete` removed the base of a running publish

**Found** by a tester, which was a model.

**Symptom.** `publish --base NAME@VERSION` exited with 2 after its upload. So did a save whose run's version was deleted, and an append to a dataset's only version.

**Cause.** A publish's registration named no version. **Fix.** It names the one that it needs, or that it needs any, and `delete` refuses that without `--force`.

**Cost.** After a killed publish, deleting its base needs a rerun or `--force`, as `gc` does.

**Test.** `tests/integration/test_deleted_base.py`.
