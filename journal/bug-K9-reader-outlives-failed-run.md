# A reader outlived a failed run

Found by the documents, as a stated limit. A descendant without `PINCH_AGENT` survived the launcher's kill, and Zarr gave it
fill values.

**Cause.** Only that variable identified descendants, and the mount was removed whoever else was reading.

**Fix.** Descendants are found as in [F62](bug-F62-nested-descendants-survive.md). Any other reader keeps the mount of a
failed or killed run, in the background, where reads wait for a new agent.

**Test.** `tests/integration/test_failure_propagation.py::test_kill_of_the_launcher_ends_all_descendants` and
`test_reader_from_outside_outlives_a_failed_run`.

**Remaining.** Between a run's failure and its end, an outside reader gets `EIO` like the analysis, and only the run's status
tells. Making it wait would hang every run whose dask worker meets a lost chunk, instead of naming the chunk with status 69.
The same holds if the run's mount server is killed.
