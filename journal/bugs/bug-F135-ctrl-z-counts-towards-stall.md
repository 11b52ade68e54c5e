# F135: Ctrl-Z counted towards the stall timeout

**Found by** the tester of the worker: a run that was stalled at `--max-fetch` and suspended had failed when it resumed.

**Cause.** The fix of F93 noticed only a suspension of the agent, which has its own session or belongs to a shared agent.

**Fix.** Four times a second, the agent checks whether the run's owner is stopped, and then extends the timeouts of both limit stalls and transfers.
A frozen cgroup does not show in the process's state, so that still counts if the agent is outside it.

**Test.** `integration/test_fetch_limit.py::test_suspension_of_the_launcher_alone_does_not_count_towards_a_stall`, and the script `worker_ctrl_z_counts_towards_stall_timeout`.

Any tester, reviewer or developer that this file credits was a model.
