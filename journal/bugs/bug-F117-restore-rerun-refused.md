# F117: a restore whose last response was lost could not be rerun

**Found by** the history tester.

**Symptom.** The restore was complete but exited with 69. The rerun advised empty data directories, which would have lost what was published meanwhile.

**Cause.** Any catalog with a placement was refused.

**Fix.** Until `allow-gc`, the catalog has the date of the restored records. A rerun with that date succeeds and changes nothing. One with another date
is refused, and says that a restore is complete.

**Test.** `test_completed_restore_can_be_rerun_and_changes_nothing` in `tests/faults/test_restore_faults.py`.

Any tester, reviewer or developer that this file credits was a model.
