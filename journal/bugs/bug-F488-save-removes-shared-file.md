# F488: `save --overwrite` removed a file that another task had saved too

**Found by** the retest of F468. Two tasks each added an array to a new Zarr group. The second deleted its store, and its save removed the group's `zarr.json`, so the first task's array did not open.

**Cause.** A save of equal content replaces the mtime, and the last writer of an entry counted as its only one.

**Fix.** `BaseHistory.find_own_files` goes back through the versions that changed only a file's metadata. All of them, and the one that wrote the content, must be this directory's.
Zarr's metadata also stays in each deleted directory that keeps another task's file.

**Test.** `test_file_that_two_tasks_have_saved_is_kept` and `test_zarr_metadata_above_a_result_of_another_task_is_kept` in `tests/integration/test_save_shared_results.py`.

**Cost and limits.** A save whose deleted results are in the base compares each of its earlier saves with the version before it. Not measured.
A file that a run in another directory had saved with the same content stays, even if that was an earlier run of the same task.
If another writer's version just before this directory's save is deleted, nothing shows what it wrote. The save is then refused, and names both remedies (`test_file_that_a_deleted_version_may_have_saved_is_refused`).

Any tester, reviewer or developer that this file credits was a model.
