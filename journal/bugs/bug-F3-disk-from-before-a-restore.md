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

**Within one epoch,** such a rollback still went unnoticed, and version numbers were reused. Each probe now states a *watermark*: the generation, and the sum of all datasets'
numbers of versions. A storage node saves the highest, and a replica whose own is lower refuses every change. Etcd's revision would not do: the outcomes of refused requests raise it.
The cost is a write of each node's checkpoint after a commit, at most once a second.

**Remains.** A rollback shows only while a storage node runs that has seen a later version or epoch, which takes it about 2 s. One that loses only tags or tasks does not show.

**Tests.** `test_disk_from_before_a_restore_loses_against_the_restored_catalog` and
`test_restarted_storage_node_refuses_the_placement_of_an_outdated_catalog` in `tests/faults/test_restore_faults.py`, and
`test_rollback_within_one_epoch_reuses_no_version_number` in `tests/faults/test_awaited_restore.py`.

Any tester, reviewer or developer that this file credits was a model.
