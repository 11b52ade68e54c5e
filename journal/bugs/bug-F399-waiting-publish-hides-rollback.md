# F399: a publish that waited for the replicas hid their outdated disks

**Found by** the tester of the cluster's last fixes. It is a gap in the fix of F368.

**Symptom.** All replicas started from snapshots that lacked one epoch and one version. A publish that was retrying meanwhile reused that version's number, and the cluster was healthy.

**Cause.** The publish registered before the replica's first probe of the storage nodes. That raised the epoch to the one that they had seen, which removed the evidence.

**Fix.** After its start, a replica registers no publish and changes no placement until one probe of all storage nodes has ended.

**Test.** `test_waiting_publish_does_not_hide_an_outdated_catalog` in `tests/faults/test_awaited_restore.py`.

**Cost.** The first such request after a replica's start waits for that probe: up to 1 s, and 2 to 5 s more if a storage node is silent.

Any tester, reviewer or developer that this file credits was a model.
