# F134: the tasks of an array job shared one agent

**Found by** the tester of the clients: when the first task of an LSF or Grid Engine array ended, the second task's run failed with status 69.

**Cause.** The shared agent's address depended on the job ID, which those systems give to all tasks of an array. Slurm and PBS give each task its own.

**Fix.** The address also depends on `LSB_JOBINDEX` and `SGE_TASK_ID`. Without them it is unchanged, so a running agent of an earlier release is still found.
No batch system was run.

**Test.** `integration/test_shared_agent.py::test_tasks_of_an_array_job_have_separate_agents`, and the script `array_tasks_share_agent`.

Any tester, reviewer or developer that this file credits was a model.
