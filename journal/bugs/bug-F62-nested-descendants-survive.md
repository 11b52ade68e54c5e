# A nested run's children survived the kill of the outer run

Found by the mount tester. They found no chunks, and wrote a wrong result.

**Cause.** The outer server killed only processes with its own `PINCH_AGENT`, including the nested server that would have
killed the others.

**Fix.** It kills those that have its address in `PINCH_RUNS`, and their descendants. It spares nested mount servers, which
remove their mounts.

**Test.** `tests/integration/test_failure_propagation.py::test_kill_of_the_launcher_ends_all_descendants`.

The test then failed once under load. A server that had not yet connected to the agent killed nobody, and a process's environment
reads as empty during `exec`. With a kill right after the start, a descendant survived 39 of 40 times before both fixes, and 0 of 60 after.

Any tester, reviewer or developer that this file credits was a model.
