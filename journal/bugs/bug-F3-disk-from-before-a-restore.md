# F3: a disk from before a restore won the next recovery

**Found by** the core tester. A reviewer found the storage nodes' part by reading.

**Symptom.** One replica started with its disk from before a restore. The versions published since then vanished, and `gc` deleted their chunks.

**Cause.** A bootstrap starts etcd's terms again, and logs were ordered by term and index alone. A restarted storage node had forgotten its
epoch, so it followed the old catalog.

**Fix.** The summaries that a recovery compares ([F2](bug-F2-damaged-database-wins.md)) include the placement's generation. A copy of an
earlier generation than a peer's is set aside, whatever its term. If only one disk has the latest generation, the replicas wait. A node also
refuses a placement below the epoch in its `checkpoint.bin`, which stops deletions when all replicas run on outdated disks.

**Rejected.** Starting a bootstrap's term at the Unix time. It depends on clocks, does nothing for clusters that are restored already, and lets
a mistaken bootstrap outrank the real disks.

**Remains.** The epoch reveals outdated disks only while their catalog's epoch is below the node's. That takes two or more rolled-back disks, which is outside the guarantees, so it has no expected failure.

**Tests.** `test_disk_from_before_a_restore_loses_against_the_restored_catalog` and
`test_restarted_storage_node_refuses_the_placement_of_an_outdated_catalog` in `tests/faults/test_restore_faults.py`.

Any tester, reviewer or developer that this file credits was a model.
