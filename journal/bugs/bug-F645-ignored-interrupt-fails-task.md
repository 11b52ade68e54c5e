# F645: an ignored SIGINT failed a complete task

- **Found by:** a model that reviewed the fix.
- **How it showed:** after Ctrl-C of a script, its background tasks ran to their end and exited with 74. The fix of F519 had caused it, and no release had it.
- **Cause:** every SIGINT counted.
- **Fix:** it does not count if the launcher and all of the run's processes ignore it when it arrives.
- **Cost:** None measured.
- **Test:** `tests/integration/test_run_outcome.py::test_ignored_interrupt_fails_a_task_only_if_its_analysis_handles_it`
