# The continued output directory of a saved partition was refused

**Found.** By the last tester of the transfers. A run replaced a part and was saved. A second run added a file to that output
directory, and its save exited with 2. It was a regression from F203. A continued region of a Zarr array was refused too.

**Cause.** A save counted as a repeat only if the last run had written the files that the dataset had.

**Fix.** That rule is gone. [Replacements](bug-F215-two-saves-replace-one-part.md) conflict only with files that the output lacks.
For an array, `save_history.py` asks whether one version wrote both a chunk of the output and one that the output lacks. So a single
task can also be run again after its save.

**Test.** `tests/integration/test_save_conflicts.py`: `test_continued_output_directory_of_a_replaced_part_is_saved` and
`test_region_of_an_array_is_continued_and_computed_again`.

**Cost and limits.** The versions are bisected, and only if the dataset has some of the output's chunks. The writes of a deleted version
count as the next one's, so a repeat can be refused after a deletion.

Any tester, reviewer or developer that this file credits was a model.
