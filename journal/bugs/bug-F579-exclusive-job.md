# F579: an exclusive job's CPUs counted as tasks

**Found by** a model tester.

**Symptom.** A budget of 1 GiB became 213 MiB.

**Cause.** Without `--ntasks`, Slurm lists the CPUs in `SLURM_TASKS_PER_NODE`.

**Fix.** Outside a step, that variable counts only if the job has requested tasks.

**Cost.** None.

**Test.** `integration/test_batch_jobs.py::test_tasks_of_a_job_share_its_memory`.
