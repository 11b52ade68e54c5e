# K13: fetch processes got the agent or the mount server killed for memory

**Found by** the sixth promise check (finding 26), and again by the history tester: 7 of 15 runs failed at 128 MiB with four processes.

**Cause.** `PINCH_FETCH_PROCESSES` started that many processes, of over 20 MiB each, whatever the memory limit, and nothing ended them.

**Fix.** A fetch process starts only while the [memory monitor](../memory-pressure.md) has 28 MiB to spare for it, and all end in a shortage.
The first version of that monitor exempted a fixed number, and blamed finding 26 on the checker. That left the kill to any user who sets the variable.

**Test.** `integration/test_memory_pressure.py::test_fixed_count_of_fetch_processes_is_lowered_to_what_fits`.

**Cost.** On a small worker the variable is an upper bound.

**Checked** with the sixth promise check's command and seed at 890260b: 1,790 runs, 79 of them with a disk tier in the memory cgroup, 711,565 operations, no OOM kill and no violation.
Again at 1bbe573: 1,598 runs, 64 with a disk tier, 639,143 operations, and no kill or violation either.

Any tester, reviewer or developer that this file credits was a model.
