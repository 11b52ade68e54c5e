# F137: a hung scratch disk kept the run's standard error open

**Found by** the tester of the worker: `pinch run ... 2>&1 | tee log` did not end.

**Cause.** An agent or fetch process with a thread blocked on the disk keeps its descriptors. The test of K18 thawed the disk before it read the pipes to their end.

**Fix.** The agent closes standard error before it exits. Fetch processes, which are killed, write to a pipe of the agent's instead.

**Test.** `integration/test_scratch_faults.py::test_run_ends_while_its_scratch_disk_hangs` now reads both pipes first, and the script `worker_hung_scratch_disk_keeps_pipe_open`.

Any tester, reviewer or developer that this file credits was a model.
