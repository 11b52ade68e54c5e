# F642: an awaited daemon was killed between two files

- **Found by:** a model that reviewed the fix.
- **How it showed:** the task succeeded without the second file. The fix of F526 had caused it, and no release had it.
- **Cause:** each poll decided anew whether a daemon writes.
- **Fix:** the session of a daemon that is seen to write is a job from then on.
- **Cost:** such a daemon gives 74 if it never exits, as it did before F526.
- **Test:** `tests/integration/test_run_outcome.py::test_daemon_that_writes_is_awaited`
