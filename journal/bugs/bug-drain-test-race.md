# The test of an append during a drain lost a race with the drain's end

CI refused 11cc3185 for `test_append_succeeds_after_a_restart_during_a_drain[False-draining]`. Its output lacks the failing line.

**Cause.** The fixture stalled a pull only if two other nodes listed the chunk. If the draining node was killed before the receivers had listed its groups,
only one did, so the drain ended, and the test's assertion that it was unfinished failed. The product was right.
On 11cc3185 under load, that assertion failed in 1 of 2 runs of the test's steps, and in the one run that killed the node right after the drain's start.

**Fix.** The fixture stalls every copy of the rebalancing queues, and waits until both receivers have one. The reconciliation is the product's again.
The test's assertions are unchanged, and the early kill passed 3 of 3 runs.

**Test.** `tests/faults/test_migration_faults.py`.
