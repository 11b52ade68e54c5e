# F519: a preempted task succeeded with truncated results

- **Found by:** a model tester.
- **How it showed:** SIGTERM to a whole job during the wait for a background job gave status 0, and the commit published 11 of 100 lines.
- **Cause:** the signal only ended the wait. The job had died of it, so no process was left to kill.
- **Fix:** a terminating signal after the command's exit gives 74 if any process was left. So does SIGTERM or SIGINT at any time before a task is recorded ([design](../run-outcome.md)).
- **Cost:** the writes of a task that handles SIGTERM and exits with 0 move to `failed-*`. To keep a checkpoint, it must exit with another status.
- **Test:** `tests/integration/test_run_outcome.py::test_signal_that_ends_a_background_job_before_it_reaches_the_launcher`, and `test_signal_that_the_analysis_turns_into_status_0`
