# F468: `save --overwrite` removed another task's result at a path that the output had deleted

**Found by** the retest of F444, whose fix caused it.

**Cause.** Any file of the base with a name in `deleted_paths` counted as this directory's saved result.

**Fix.** It counts only if it has the deleted file's mtime, or if the version that wrote it last has a marker in the directory. The mtime alone would miss a result that was saved, rewritten and then deleted.

**Test.** `tests/integration/test_save_deleted_results.py`.

**Cost and limits.** A bisection of the versions if the mtime differs. A result that was rewritten before its deletion stays if its save left no marker, as an earlier release's does.
`test_rewritten_and_deleted_result_is_removed_after_a_save_without_a_marker` is an expected failure for that.

## Attempts

F444's fix identified such a result by its name alone. That removed another task's result, which is this bug (`test_result_of_another_task_is_kept`).

Any tester, reviewer or developer that this file credits was a model.
