# F540: the results of a killed or live run were published

- **Found by:** a model tester.
- **How it showed:** `pinch publish results` took a truncated file and Pinch's lock file.
- **Cause:** the check needed a record, which such a run lacks.
- **Fix:** the lock file stays until the run is recorded, and a publish refuses a directory that has one ([design](../run-outcome.md)). Results that were moved away from it, or whose parent is read-only, are not recognized.
- **Cost:** one more file for the default results directory during each run.
- **Test:** `tests/integration/test_run_outcome.py::test_results_of_a_live_or_killed_run_are_published_only_by_itself_or_on_request`
