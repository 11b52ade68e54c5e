# Descendants survived the kill of a run without a mount

Found by the tester of clients and connectors. A worker went on, and wrote a wrong result.

**Cause.** Only the mount server killed them.

**Fix.** Such a run forks a watchdog process that does.

**Test.** `tests/integration/test_failure_propagation.py::test_kill_of_the_launcher_ends_all_descendants`.

**Cost.** Two forks at the start, and one idle process.

Any tester, reviewer or developer that this file credits was a model.
