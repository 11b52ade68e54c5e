# The memory tier shrank only after a prediction process had started

**Found by** the developer. `test_allocation_fits_a_small_worker_without_the_agent_reacting`, with 48 MiB of reads, had an OOM kill in about 1 of 40 runs.

**Cause.** The tier kept its size until the next sample. In both logged kills, the agent was stopped with a new process of 9 or 13 MiB beside a tier of 48 or 45 MiB.

**Fix.** The tier shrinks and frees its slots before the process starts. Doing so right after the start left 3 kills in 150 runs. Now 150 of 150 pass.

**Cost.** None measured.

**Test.** That test, and `unit/test_memory_pressure.py::test_tier_shrinks_before_a_prediction_process_starts`.

Any tester, reviewer or developer that this file credits was a model.
