# F165: a second restore reported versions as restored that stayed deleted

**Found by** the recovery tester.

**Symptom.** An operator reran the restore to undo a deletion. It printed the summary of a restore, and changed nothing.

**Cause.** The fix of F117 answered a rerun with the first run's output.

**Fix.** A rerun says that nothing was changed, and how to undo later changes. It still exits with 0, since it may follow a lost response.

**Test.** `test_completed_restore_can_be_rerun_and_changes_nothing` in `tests/faults/test_restore_faults.py`. It used to assert the same
output for both runs.

Any tester, reviewer or developer that this file credits was a model.
