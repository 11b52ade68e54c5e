# F578: Slurm killed a job for its memory tier

**Found by** a model tester.

**Symptom.** With `OverMemoryKill`, an analysis of 650 MiB did not fit `--mem=1G`.

**Cause.** Slurm adds the RSS of all processes, so the tier counts once for each. Only cgroups were watched.

**Fix.** Below `slurmstepd` and without a cgroup as tight, the headroom is the limit less that sum. At most 64 MiB of each process's mapped files count, so that a large mapping does not empty the tier at a site that enforces nothing.

**Cost.** Such a job reads its processes' status up to ten times a second.

**Test.** `integration/test_batch_jobs.py::test_headroom_of_a_slurm_step_counts_the_rss_of_all_its_processes`.
