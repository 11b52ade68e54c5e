# F363: two concurrent restores both reported success

**Found by** the operator tester. 820a07a has it too.

**Symptom.** Two commands restored different backups at once, and both exited with 0. The catalog had one backup, so the other's date misled the
runbook's later steps, and `gc` would have removed the chunks of versions that nobody published again.

**Cause.** A batch required only that the catalog had no placement. Both commands computed the same placement, so the second's last batch passed for a retry.

**Fix.** A restore first writes a random `restore-id`, and then lists the records to delete. Each of its batches compares that key, so a restore that
another has overtaken fails, and the other replaces all that it has written.

**Test.** `test_restore_that_another_one_overtakes_fails` in `tests/faults/test_awaited_restore.py`.

**Cost.** One more export of the catalog. A replica of an earlier release ignores the ID.

Any tester, reviewer or developer that this file credits was a model.
