# F548: the results of a superseded attempt were saved

- **Found by:** a model tester.
- **How it showed:** the attempt exited with 74, and `pinch save` accepted its directory.
- **Cause:** the record was written before the attempt ended.
- **Fix:** the record gets its name only after the outcome ([design](../run-outcome.md)).
- **Cost:** None measured.
- **Test:** `tests/integration/test_run_outcome.py::test_superseded_attempt`
