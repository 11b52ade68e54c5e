# F603: an `srun` step outlived its run

- **Found by:** a model tester.
- **How it showed:** under a real Slurm, a killed run's step wrote into the retry's results, and `--kill-background` stored a file that the step was still writing.
- **Cause:** the tasks are no descendants, and the run killed the helper with which `srun` cancels them.
- **Fix:** each `srun` gets SIGTERM, and up to 10 s to end its tasks, while the other processes stay stopped. Its kill counts as that of a writer. Other remote starters, such as `ssh` and `docker`, are as without Pinch.
- **Cost:** a killed `srun` gives 74 under `--kill-background` too.
- **Test:** `tests/integration/test_slurm.py::test_step_that_the_run_has_started_ends_with_it`
