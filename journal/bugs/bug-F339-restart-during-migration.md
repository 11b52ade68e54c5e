# F339: one restart during a migration failed all appends until it had ended

**Found by** the core tester.

**Symptom.** After a clean restart of a draining or a receiving node, appends exited with 69, "placement groups await repair", although every chunk had two copies.

**Cause.** A node starts as damaged in all of its groups, since its disk may be old. Only an owner's complete pull cleared that, and nothing did for a source.

**Fix.** A damaged source or new owner lists all other holders, and pulls the chunks that only one of them has. Every chunk is then on two
holders, whatever the node had lost, which is all that [the argument](../repair.md#the-argument) needs of an intact one. That also repairs a node that has lost its disk.

**Test.** `test_append_succeeds_after_a_restart_during_a_drain` in `tests/faults/test_migration_faults.py`.

**Cost.** One more listing of each moving group after a restart. A draining node that has lost chunks copies them again. A node that returns with an empty disk after
it was declared dead can copy each chunk twice, since its repair and its rebalancing pull the same groups: 42 MB at 2 MB/s took 43 s instead of 22 s (one run each).

Any tester, reviewer or developer that this file credits was a model.
