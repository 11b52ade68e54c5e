# F466: `save` refused a task that had removed a directory that another task had saved

**Found by** the retest of F444, whose fix caused it.

**Cause.** Any other file below a deleted directory was refused, since the removal was chosen before the base was known.

**Fix.** For each base, the files that this output has not saved (F468) are spared, with their directories.

**Test.** `test_result_of_another_task_is_kept` and `test_only_own_results_leave_a_shared_directory` in `tests/integration/test_save_deleted_results.py`.

Any tester, reviewer or developer that this file credits was a model.
