# F338: a node that received a drain repaired no chunk until that had ended

**Found by** the core tester. 820a07a has it too.

**Symptom.** A damaged chunk kept one copy for as long as its node pulled the groups of a drain or a growth, and every append failed meanwhile.

**Cause.** One pass handled all pending groups, and a group that was added waited for the next. The audit also requested no repair in a moving group.

**Fix.** Rebalancing and repair have separate passes. A group only rebalances if all of its holders are live, and two of them held it before
this node did. Damage in such a group is repaired by [copying its single chunks](bug-F339-restart-during-migration.md), on a source too.

**Test.** `test_damage_is_repaired_during_a_drain` in `tests/faults/test_migration_faults.py`.

**Cost.** Both passes share `repair_bytes_per_second`, so a repair gets about half of it during a migration.

Any tester, reviewer or developer that this file credits was a model.
