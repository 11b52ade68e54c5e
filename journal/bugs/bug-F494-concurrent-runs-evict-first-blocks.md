# F494: after concurrent runs that exceed the shared disk cache, a rerun reuses almost nothing

**Found by** the tester of the repeated record. After two concurrent runs of 72 MiB with a disk cache of 32 MiB, a rerun reused at most 0.5 MiB, also at 820a07a. The bytes and the budget were right.

**Cause, by reading.** In `Lane._claim_segment`, each run finds that a newer one holds everything, starts a generation and evicts the other's blocks. The cache ends with late blocks, which the rerun evicts before it reaches them.

**Fix.** Each lane records its generation, and a run bypasses the store rather than evict the segments of a newer run that has not ended.

**Test.** `tests/unit/test_shared_store.py::test_rerun_after_two_concurrent_runs_of_twice_the_capacity_hits_the_cache`.

Any tester, reviewer or developer that this file credits was a model.
