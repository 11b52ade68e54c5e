# Below 512 MiB, a run with a small budget has no lookahead or index inference

**Found by.** The second reader of the worker's tests. It is [F294](bug-F294-small-share-disables-lookahead.md) again, a cost of the last fix of
[K14](bug-K14-memory-kills.md), and is open.

**Symptom.** No prediction process starts with a budget under 48 MiB, or with the default budget in less than 228 MiB. Otherwise it starts after 42 MiB of reads.

**Cause.** The memory tier pays for the process, and a small tier has no 24 MiB to give.

## Attempts

The fix of F294 started the process whenever the memory was free. Five cases of `test_allocation_fits_a_small_worker_without_the_agent_reacting` then had an OOM kill, for
allocations that fitted at 585ef15. A kill is worse than a slower first run.

**Test.** Expected failure: `unit/test_memory_pressure.py::test_prediction_process_has_room_beside_a_small_tier_below_512_mib`. It has the two cases that K14's fix removed
from `test_prediction_process_starts_beside_a_small_memory_tier`.
