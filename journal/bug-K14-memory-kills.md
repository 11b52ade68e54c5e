# K14: runs were killed for memory on a 256 MB worker

**Found by** the benchmark of the lab at peak: `ecog_band_power` with a 128 MiB budget.

**Cause.** The memory tier never shrank, and the prediction process ended only at 16 MiB of headroom. Pinch's processes had also grown by 19 MiB.

**Fix.** The agent samples the headroom, shrinks the tier and ends optional processes. [memory-pressure.md](memory-pressure.md) has the design and the
measurements of its first version, which were not repeated for this one. The tier gives back up to 50 MiB on such a worker, more than the processes have grown.
A cgroup below 48 MiB is refused: at 32 MiB the agent was killed during its imports, and at 48 MiB a small run passed.

**Test.** `ecog_band_power` itself was not run again. `integration/test_memory_pressure.py`, whose analysis peaks at 185 of 256 MiB, shows the kill; `unit/test_memory_pressure.py`; `unit/test_scheduler.py` with random resizes.

**Cost.** A sample every 2 to 16 ms on a small worker, and refetches of the blocks that a shrinking tier drops. An allocation that takes nearly all remaining
memory faster than the agent can free it can still be killed: only the kernel could delay it. `integration/test_worker_limits.py::test_cache_yields_to_a_very_fast_allocation`
shows that race as an expected failure that is not strict: it failed 3 times of 3, and passed once with the allocations spread over 2 s.
