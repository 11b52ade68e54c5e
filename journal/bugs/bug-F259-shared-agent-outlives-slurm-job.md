# F259: under Slurm, the shared agent outlived its job

**Found by** the tester of the clients, with proctrack/linuxproc. Each job left a process and its scratch space.

**Cause.** The agent watched the leader of its session. The session of a Slurm job has none, so the check was off.

**Fix.** It watches `SLURM_TASK_PID`, which is the batch script or the task of a step, if that process is an ancestor or has the job's ID. Otherwise it
watches the session's leader as before, and without one the outermost ancestor that has the job's ID.

**Test.** `integration/test_slurm.py::test_shared_agent_exits_with_its_job`, and the script `shared_agent_outlives_slurm_job`.

**Cost.** An agent that a task of `srun` has started exits after that task, as it does under proctrack/cgroup.

Any tester, reviewer or developer that this file credits was a model.
