# F256: a pool hung after a failed page fault had killed its worker

**Found by** the tester of the clients. The run had failed, and never exited. Also at 820a07a.

**Cause.** The kernel turns the read error into SIGBUS, and `Pool.map` waits forever for the lost task.

**Fix.** If a process of a failed run has exited after a failed page read, and the analysis still runs 10 s after that read, the mount server kills the run's processes. The status is 69.

**Test.** `integration/test_mount_server.py::test_pool_whose_worker_gets_sigbus_ends_with_the_failed_run`.

**Cost.** An analysis that would have gone on is ended, where its result was already rejected. **Remaining.** After the mount server's own death, nothing sees the fault.

The expected failure is `test_pool_whose_worker_gets_sigbus_ends_after_a_kill_of_the_server`.

## Attempts

The launcher's hang detector killed the run's processes 10 s after the server's death. The expected failure then passed under `pytest --runxfail`.
But the launcher sees neither the fault nor the death of a pool's worker, which is not its child, so it killed every analysis. A script that had read its input, and printed a result 15 s
after a kill of the server, was killed before that. Without the change it prints the result, and the run then exits with 69. A shell or a notebook under `pinch run` would lose its unsaved state
in the same way, which is worse than a hang of a failed run.

Any tester, reviewer or developer that this file credits was a model.
