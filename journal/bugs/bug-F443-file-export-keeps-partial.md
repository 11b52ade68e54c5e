# F443: an export of one file kept the partial file of another version

**Found by** the operator tester. After an interruption and an append, the rerun left that file, and `publish` refused the directory.

**Cause.** The partial name depended on the manifest, and an export of one file lists no other names.

**Fix.** For such an export, the name depends on the dataset and the path. Resumed data is hashed as before.

**Test.** `tests/integration/test_export_versions.py::test_export_of_one_file_leaves_no_partial_file_of_another_version`.

**Cost and limits.** A partial file of an earlier release is not resumed, and is removed only by an export of its version or of the directory.

Any tester, reviewer or developer that this file credits was a model.
