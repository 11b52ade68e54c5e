# F640: a warning signal during the wait gave status 0

- **Found by:** a model that reviewed the fix.
- **How it showed:** SIGUSR1 to the whole job ended a background job, and its truncated results were committed.
- **Cause:** the fix of F519 counted only four of the job's signals.
- **Fix:** every signal of the job that is not ignored counts, if it follows the command's exit.
- **Cost:** one that reaches only the launcher during the wait gives 74 too.
- **Test:** `tests/integration/test_run_outcome.py::test_signal_that_ends_a_background_job_before_it_reaches_the_launcher`
