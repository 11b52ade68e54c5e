# F743: a discard of all tasks after a restore omits the running ones

**Found by** a model that reviewed the fix of F742, which caused it. It was never released. A task that had begun after the backup survived the discard, and exited with 0.

**Cause.** The command listed the tasks before the wait in which running attempts register again.

**Fix.** It first sends an empty discard, which only waits.

**Test.** `tests/faults/test_study_faults.py::test_discard_of_all_tasks_after_a_restore_includes_the_running_ones`
