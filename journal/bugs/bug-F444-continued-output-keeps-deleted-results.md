# F444: a second save of an output directory kept what a later run had deleted

**Found by** the tester of the clients. The version had a stale Zarr chunk and a stale Parquet part, with status 0. Also at 820a07a.

**Cause.** The state recorded only the deletions of the version's paths.

**Fix.** When a mount's writes are accepted, the paths that only its snapshot has are added to the state's `deleted_paths`. A save into the run's own dataset refuses if the latest version has one,
and removes it with `--overwrite`, as for any path that has changed since the run's version. A file that the user has deleted stays in the dataset.

**Test.** `tests/integration/test_save_outputs.py::test_second_save_does_not_keep_results_that_a_run_has_deleted` and `test_deleted_results_do_not_remove_those_of_another_task`.

**Cost and limits.** One more listing of a continued directory. As before, no deletion applies with `--into` or in another dataset. F465 to F468 have later changes. The list is lost if `pinch mount` and its server are both killed, or if an earlier release rewrites the state.

The expected failures are `test_second_save_elsewhere_does_not_keep_a_deleted_result` and `test_second_save_does_not_keep_a_result_that_a_killed_mount_has_deleted[both]`. The earlier release's case was not reproduced.

## A killed mount server

**Fix.** Only the server recorded the list, at its end. If it dies, `pinch mount` now does so, while it still holds the directory's lock. If only the command is killed, the server already did.

**Test.** The `server` case of that test, which failed without the fix, and `test_result_that_the_user_deletes_after_a_killed_mount_stays_in_the_dataset`.

## Attempts

The list was applied to other datasets too, and the deleted result was then removed. But a loop that clears one output directory, writes `sub-N.csv` and saves it to a dataset of results was refused from its second save on,
and with `--overwrite` kept only the last subject. It was not kept.

After a kill of both processes, the next mount compared the directory with the snapshot that they left. The `both` case then passed. But a saved result that the user had deleted from the directory after the kill
was removed from the dataset by `save --overwrite`: `pytest --runxfail -k "killed_mount and both"` failed in `test_result_that_the_user_deletes_after_a_killed_mount_stays_in_the_dataset`.
The snapshot does not show who has deleted a file. It was not kept. A synced log of each deletion would show it, at a sync for each; that new format was not built.

Any tester, reviewer or developer that this file credits was a model.
