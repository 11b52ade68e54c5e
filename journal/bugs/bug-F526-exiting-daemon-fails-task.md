# F526: a daemon that was about to exit failed every attempt

- **Found by:** a model tester.
- **How it showed:** a daemon like `torch_shm_manager`, with standard error under `{results}`, was killed after 0.1 s, which gave 74.
- **Cause:** no daemon was awaited.
- **Fix:** a daemon whose kill would give 74 is awaited like a background job, and stays one ([F642](bug-F642-daemon-between-two-files.md)).
- **Cost:** with one that never exits, such as `ssh-agent`, the 74 comes only after `--background-timeout`.
- **Test:** `tests/integration/test_run_outcome.py::test_daemon_that_writes_is_awaited`
