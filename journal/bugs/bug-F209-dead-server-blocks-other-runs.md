# F209: after a mount server was killed, no other run of the version started

**Found by** the tester of the mount's fixes. Rank 3, and a regression of F188's fix.

**Cause.** The first run's launcher keeps the path's lock while its analysis computes. A new run waited 300 s for a server, and then exited with 69.

**Fix.** A run that finds a dead mount on the version's path takes a temporary path, like any concurrent run. If no other run holds that mount's
connection, it replaces the mount, and its server starts a [successor](bug-F188-stored-path-vanishes.md#the-kill-of-the-paths-server) for it. In a namespace, the stored path leads to the run's own mount anyway, so the run
goes on after 3 s without a server.

**Rejected.** The launcher removes its dead mount: its analysis would find an absent path, and `makedirs` would fill the mount point.

**Test.** `faults/test_scripts.py` (`dead_mount_server_blocks_other_runs`), and in `integration/test_concurrent_runs.py`
`test_new_run_finds_a_stored_path_beside_a_run_without_a_server` and `test_new_run_starts_beside_a_namespace_without_a_server`.

**Cost.** See F188.

Any tester, reviewer or developer that this file credits was a model.
