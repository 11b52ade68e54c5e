# F295: the shared agent outlived `salloc`, and exited at once under `srun`

**Found by** the worker tester. The second part is a regression of [F259](bug-F259-shared-agent-outlives-slurm-job.md): the job's next run silently had a private budget.

**Cause.** Under `salloc`, the agent watched the login shell. Under `srun`, it watched `SLURM_TASK_PID`, which was the command that had just detached.

**Fix.** In a step, it watches the `slurmstepd` of the job's batch or extern step on its node. It also recognizes an ancestor `salloc`. If only the detaching command itself represents
the job, the command is refused. The extern step was not tested.

**Test.** `integration/test_slurm.py`: the `srun` case of `test_shared_agent_exits_with_its_job`, `test_shared_agent_exits_with_salloc` and
`test_shared_agent_refuses_to_detach_from_the_only_local_process_of_its_job`. The script is `shared_agent_lifetime_under_salloc_and_srun`.

**Cost.** `srun pinch agent serve --detach` is refused on a node without either step. At 820a07a that agent never exited, unless proctrack/cgroup killed it with the step.

Any tester, reviewer or developer that this file credits was a model.
