# F372: a backup to a full disk left a hidden file

**Found by** the operator tester.

**Symptom.** `metadata backup` and `token create --output` failed on a full disk and left `.NAME.tmp`. Each backup has a new name, so no later one removed it.

**Cause.** `write_private_file` removed its temporary file only before the next write to the same path.

**Fix.** It also removes the file when a write or the sync fails.

**Test.** `tests/unit/test_files.py::test_failed_write_of_a_private_file_leaves_no_temporary_file`.

**Cost.** None.

Any tester, reviewer or developer that this file credits was a model.
