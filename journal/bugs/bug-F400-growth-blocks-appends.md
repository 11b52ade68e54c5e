# F400: growth to a second machine failed every append

**Found by** the tester of the cluster's last fixes. A regression from [F388](bug-F388-repair-counts-one-machine-twice.md), which no release has.

**Symptom.** A cluster on one machine got two nodes of a second, which started 6 s apart. The audit reported single copies, and appends exited with 69 until the migration ended.

**Cause.** The first new node stood in for the second, and then became an almost empty source. With a source on each machine, the group's two original owners counted as one copy.
The placement did not distinguish that from two machines that each replace a disk.

**Fix.** A group records the epoch in which its move began. An owner from before that epoch counts separately from every source.

**Test.** `test_original_owners_stay_distinct_if_the_nodes_of_a_second_machine_start_in_turn` in `tests/unit/test_audit_machines.py`.

**Cost.** One integer for each group in the placement. Earlier releases ignore it, and a replica of theirs that changes the placement drops it, so the bug can show during and after a rolling upgrade ([F427](bug-F427-growth-before-upgrade-blocks-appends.md)).

Any tester, reviewer or developer that this file credits was a model.
