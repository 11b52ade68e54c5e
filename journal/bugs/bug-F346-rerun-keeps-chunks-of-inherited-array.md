# A saved rerun kept chunks in an array that its version had

**Found.** By the clients tester. Two runs filled the version's empty array, and the second wrote no file for a chunk of fill values. The saved array mixed both.

**Cause.** Only arrays whose metadata the run had created were checked.

**Fix.** If the base has a chunk of the output, its array is found in the base. The save is refused if a version that the run has not seen wrote that chunk together with one that the output lacks.

**Test.** `tests/integration/test_save_outputs.py`: `test_rerun_is_not_merged_into_the_versions_array` and `test_regions_of_the_versions_array_are_saved_and_computed_again`.

**Cost and limits.** Computing a smaller region again needs a run on the latest version, as the refusal says. Runs with no chunk in common are [F40](bug-F40-save-keeps-stale-chunks.md).

Any tester, reviewer or developer that this file credits was a model.
