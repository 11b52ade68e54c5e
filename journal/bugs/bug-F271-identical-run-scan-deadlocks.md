# F271: the scan for an identical run deadlocked the agent

**Found by** the tester of the worker's fixes. A regression of [K32](bug-K32-identical-runs.md)'s fix.

**Symptom.** A script named a JSON file below `--mount-path` and opened a second dataset. Its rerun hung in `pinch.open`.

**Cause.** The scan ran on the agent's event loop and read that file through the mount, whose server waited for the loop.

**Fix.** The scan runs in a thread, and admits the run after 30 s. It reads scripts only on the file systems of the working directory and the program.

**Test.** `integration/test_identical_runs.py::test_scan_does_not_block_the_agent_on_its_own_mount`.

Any tester, reviewer or developer that this file credits was a model.
