# F487: `save --overwrite` removed another task's result once a version was deleted

**Found by** the retest of F468. After `pinch delete` of the version that a directory had saved, its next save removed another task's file at a path that it had deleted.

**Cause.** The fix of F468 took every change of the next remaining version for one of the deleted, marked version.

**Fix.** A marker alone counts only if no other writer can have made the change. Otherwise the file must have the deleted file's mtime.
If the directory has markers, the mtime counts only where one of them may have written it, since two tasks' `cp -p` give equal mtimes.

**Test.** `test_result_of_another_task_is_kept_after_version_deletion` and `test_copy_of_another_task_with_the_same_mtime_is_kept` in `tests/integration/test_save_shared_results.py`.

**Cost and limits.** A result that was rewritten between its save and its deletion stays if the version of that save, or its base, is deleted.
In a directory without markers, as an earlier release leaves it, the mtime alone decides.

## Attempts

**Open: that rewritten result**, with the expected failure `test_rewritten_result_of_a_deleted_version_is_removed`. The state has only the deleted file's last mtime, and a marker only a number.
The rule of F468 counted such a file as this directory's, and so removed another task's file in the first test above: the stored data is the same in both cases. Markers that list each save's files would tell the cases apart for later saves. That is a new format, and was not built.

Any tester, reviewer or developer that this file credits was a model.
