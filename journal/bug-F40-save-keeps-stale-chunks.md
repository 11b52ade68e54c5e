# A saved rerun kept the earlier run's Zarr chunks

**Found.** By the user tester. Zarr writes no chunk of fill values, so the first result's chunk stayed, without a conflict.

**Cause.** Directories are merged.

**Fix.** If the run has created a Zarr array, or a directory with `_SUCCESS` or `_metadata`, and the base has files there
that the output lacks, the save is refused. Each base is checked, also one that appears meanwhile.

**Test.** `tests/integration/test_save.py`: `test_array_is_not_merged_with_the_chunks_of_an_earlier_result`.

**Cost and limits.** A rule for any directory was rejected: the rerun of one array task among `result-1`, `result-2` and
`result-3` cannot be told from a rerun that writes fewer parts.
