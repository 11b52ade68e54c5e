# A saved rerun kept the earlier run's Zarr chunks

**Found.** By the user tester. Zarr writes no chunk of fill values, so the first result's chunk stayed, without a conflict.

**Cause.** Directories are merged.

**Fix.** If the run has created a Zarr array, or a directory with `_SUCCESS` or `_metadata`, and the base has files there
that the output lacks, the save is refused. Each base is checked, also one that appears meanwhile.

**Test.** `tests/integration/test_save.py`: `test_array_is_not_merged_with_the_chunks_of_an_earlier_result`.

**Second attempt.** The versions show which files were written together, which tells `result-1` to `result-3` of three tasks from three
parts of one run. In any format, a save is now refused if it has only the first files of a numbered series that one version has written.
`test_save_conflicts.py`: `test_rerun_with_fewer_numbered_files_is_refused` and `test_first_of_several_tasks_is_run_again`.

**Cost and limits.** One lookup for each series. A deliberate update of only the first files needs `pinch publish --base --overwrite`.

**Still open.** The rest cannot be decided, since each case has a legitimate twin with the same files and versions:

| Rerun | Twin that must be merged |
|---|---|
| Writes `a`, where the first run wrote `a` and `b` | A run that corrects one subject's file, with `--overwrite` |
| Writes only other chunks or partitions | A second array task |

The recorded command does not separate them: a rerun may change an argument, and array tasks that read their index from the environment
have one command. The expected failures are in `test_save.py`: `test_rerun_is_not_merged_with_the_earlier_result`.

Revised by [F284](bug-F284-series-check-refuses-tasks.md).
