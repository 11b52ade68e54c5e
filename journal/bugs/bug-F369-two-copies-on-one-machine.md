# F369: during a migration, an append accepted two copies on one machine

**Found by** the core tester. 820a07a has it too.

**Symptom.** One disk drained into another of its machine, and the other machine lost its file of a chunk. An append committed with both copies on one machine.

**Cause.** The audit counted one copy for each holder, sources included.

**Fix.** The new owner and a source on its machine count as one. The chunk then has a single copy, whose [repair](bug-F338-repair-waits-behind-migration.md) the append awaits.

**Rejected.** Counting machines in every case. When a cluster grows from one machine to two, every chunk would be single, and every append would fail, until the migration ends.

**Test.** `tests/unit/test_audit_machines.py`.

**Cost.** Two more bytes for each chunk during a listing.

Any tester, reviewer or developer that this file credits was a model.
