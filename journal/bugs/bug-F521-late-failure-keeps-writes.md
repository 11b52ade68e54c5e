# F521: a late failure kept the writes

- **Found by:** a model tester.
- **How it showed:** a task exited with 69 during its upload. Its retry doubled a value again, and 84 was committed for 42. An unwritable `--report` did the same.
- **Cause:** the snapshot was deleted before the upload and the report.
- **Fix:** the writes are accepted last ([design](../run-outcome.md)).
- **Cost:** a task keeps its directories locked during the upload.
- **Test:** `tests/integration/test_run_outcome.py::test_fault_at_each_step_of_the_end`
