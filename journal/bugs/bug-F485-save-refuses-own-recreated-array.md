# F485: `save --overwrite` refused an output directory that had recreated its own saved array (partly fixed)

**Found by** the retest of F444. After a run, a save and a second run with fewer chunks, the refusal named a chunk that the save would have removed. Nothing was lost.

**Cause.** `MergeChecker` counted the directory's saved and deleted results among the files that stay.

**Fix.** It ignores them: the save removes them, or is refused without `--overwrite`. Another task's file at such a path still counts.

**Open.** A saved file that a later run has replaced with a directory, or the reverse, is refused. The refusal advises `--remove`, which only `pinch publish` has.

**Test.** `test_recreated_array_replaces_its_saved_chunks` in `tests/integration/test_save_deleted_results.py`. `test_saved_result_is_replaced_with_another_type` is an expected failure.

## Attempts

`update_deleted_paths` recorded a change of type, and the save accepted such a path although the output has it. The expected failure still failed in both directions:
the next run drops each path that exists from `deleted_paths`, which stores no type. Storing it would change the state's format, and was not built.

Any tester, reviewer or developer that this file credits was a model.
