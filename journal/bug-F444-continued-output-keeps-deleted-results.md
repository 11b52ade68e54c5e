# F444: a second save of an output directory kept what a later run had deleted

**Found by** the tester of the clients. The version had a stale Zarr chunk and a stale Parquet part, with status 0. Also at 820a07a.

**Cause.** The state recorded only the deletions of the version's paths.

**Fix.** When a mount's writes are accepted, the paths that only its snapshot has are added to the state's `deleted_paths`. A save into the run's own dataset refuses if the latest version has one,
and removes it with `--overwrite`, as for any path that has changed since the run's version. A file that the user has deleted stays in the dataset.

**Test.** `tests/integration/test_save_outputs.py::test_second_save_does_not_keep_results_that_a_run_has_deleted` and `test_deleted_results_do_not_remove_those_of_another_task`.

**Cost and limits.** One more listing of a continued directory. As before, no deletion applies with `--into` or in another dataset. F465 to F468 have later changes. The list is lost if `pinch mount` is killed, or if an earlier release rewrites the state.

The expected failures are `test_second_save_elsewhere_does_not_keep_a_deleted_result` and `test_second_save_does_not_keep_a_result_that_a_killed_mount_has_deleted`. The earlier release's case was not reproduced.

## Attempts

The list was applied to other datasets too, and the deleted result was then removed. But a loop that clears one output directory, writes `sub-N.csv` and saves it to a dataset of results was refused from its second save on,
and with `--overwrite` kept only the last subject. It was not kept. For the killed mount, reading the snapshot that it leaves is untried.
