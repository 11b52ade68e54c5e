# F520: a killed writer's partial file replaced the earlier one

- **Found by:** a model tester.
- **How it showed:** after status 143, the run killed a program that was rewriting a table, and accepted its 50 of 100 rows.
- **Cause:** killed processes counted only after status 0.
- **Fix:** every kill that would give 74 rejects the writes, and keeps any other status ([design](../run-outcome.md)).
- **Cost:** a failed run that leaves a job running, without `--kill-background`, needs an adoption to keep its checkpoint.
- **Test:** `tests/integration/test_run_outcome.py::test_killed_job_rejects_the_writes_whatever_the_status`
