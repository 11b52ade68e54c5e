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

Revised by [F284](bug-F284-series-check-refuses-tasks.md), [F315](bug-F315-shorter-rerun-keeps-named-part.md) and [F346](bug-F346-rerun-keeps-chunks-of-inherited-array.md).

## Attempts

Three rules that use only what the output directory and the versions record were each built in place of `MergeChecker`'s tests of names, and run on 38 cases: `pytest --runxfail
tests/integration/test_save.py tests/integration/test_save_conflicts.py -k "(tasks or rerun or fewer or corrected or again or region or array) and not repartition"`.

| A save is refused if the base has other files in a directory | Failed | For example |
|---|---|---|
| That the run has created. Any new file also replaces any removed one | 16 | `test_tasks_save_their_own_regions_of_one_array`, `test_tasks_that_remove_the_same_file_save_their_own_results` |
| That one version wrote together with a file of the output | 13 | `test_first_of_several_tasks_is_run_again`, `test_first_of_several_numbered_files_is_copied_and_corrected` |
| The same, if that version is a save of the same command | 21 | `test_rerun_with_fewer_numbered_files_is_refused`, `test_array_is_not_merged_with_the_chunks_of_an_earlier_result` |

The first two refuse array tasks and corrections. The third mixes every rerun whose command has changed, and still refuses tasks that have one command.

## Proof

Each remaining case has a twin with the same files, records and versions, which must be merged:

| Rerun | Twin |
|---|---|
| Writes `a`, where the first run wrote `a` and `b` | A run that corrects one subject's file, with `--overwrite` |
| Writes only other chunks or partitions | A second array task |

The command and the environment do not separate them: a rerun may change an argument, and tasks that take their index from a queue have one command. What differs is how a later reader uses the files,
so their names are the only evidence. No fix is left to try. The expected failures are in `test_save.py`: `test_rerun_is_not_merged_with_the_earlier_result`.

Any tester, reviewer or developer that this file credits was a model.
