# N10: a daemon lost its later writes (partly open)

- **Found by:** a model tester.
- **How it showed:** `setsid sh -c 'sleep 3; cp ... {results}'` was killed at the run's end, with status 0.
- **Cause:** every process in another session counted as a server that never ends.
- **Fix:** one whose arguments name `{results}` is a background job, and one that has an output file open is [awaited too](bug-F526-exiting-daemon-fails-task.md). One that would get the path from its environment cannot be told from `gpg-agent`. Waiting for all daemons (not built) would add the whole timeout to each run that starts such a server.
- **Cost:** a detached server with such an argument needs `--kill-background`.
- **Test:** `tests/integration/test_background_processes.py::test_kill_of_a_daemon_that_would_write_later_fails_the_run`, whose second case is an expected failure
