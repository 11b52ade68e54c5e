# F368: replicas on outdated disks defeated their own detection

**Found by** the operator tester. It is a gap in the fix of [F3](bug-F3-disk-from-before-a-restore.md).

**Symptom.** All replicas started from snapshots that lacked one epoch and one version. Within a minute the cluster was healthy, and reused that version's number.
Nothing had named the cause.

**Cause.** The storage nodes refused the outdated placement, which the replicas took for silence. Declaring them dead raised the epoch to the one that they had seen.

**Fix.** A replica recognizes the refusal, and a heartbeat with a later epoch than the catalog's. While a node reports either, it changes no placement and registers
no publish, and its status fails with the cause.

**Test.** `test_outdated_catalog_does_not_catch_up_with_the_epoch_of_the_nodes` in `tests/faults/test_awaited_restore.py`.

**Cost and limits.** One storage node with a later epoch stops publishes until the metadata is restored, or that node is stopped. Two rolled-back disks are
outside the guarantees: if no node that has seen the later epoch runs before the catalog reaches it, nothing shows them.

Any tester, reviewer or developer that this file credits was a model.
