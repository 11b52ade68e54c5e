# F525: a run that had to kill an inner run hung

- **Found by:** a model tester.
- **How it showed:** `pinch run` never exited, and ignored SIGTERM.
- **Cause:** the supervisor stopped all processes, the inner mount server too, and then called `stat` on a file of that mount.
- **Fix:** `statx` with `AT_STATX_DONT_SYNC` sends no request, and the search of `{results}` enters no mount.
- **Cost:** before Linux 4.11, only paths show which files a killed process was writing.
- **Test:** `tests/integration/test_nested_runs.py::test_kill_of_an_inner_run_that_writes_to_its_own_mount_does_not_hang`
