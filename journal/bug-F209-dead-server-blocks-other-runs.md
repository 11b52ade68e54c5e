# F209: after a mount server is killed, no other run of the version starts

**Found by** the tester of the mount's fixes. Rank 3, open, and a regression of F188's fix, which prevents a wrong answer.

**Cause.** The first run's launcher keeps the path's lock while its analysis computes. A new run waits 300 s for a server, and then exits with 69.

**Fix to try.** The launcher could remove the dead mount and release the path. A temporary path for the new run, with nothing mounted on the stable one, would bring back F188's fill values. None has been attempted.

**Test.** `faults/test_scripts.py`, `dead_mount_server_blocks_other_runs`, expected to fail.
