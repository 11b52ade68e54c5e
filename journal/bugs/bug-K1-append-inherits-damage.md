# An append inherited chunks with one good copy or none

**Found.** It was a recorded limit of [appending](../appending.md), which the history tester confirmed: after an append over a
corrupt replica, the loss of the other node lost the new version.

**Cause.** The append accepted an audit of any age, or none, and the audit counted names.

**Fix.** The append waits for an audit of its dataset that began after its uploads, in which every node
[inspects](bug-K2-damaged-file-counts-as-copy.md) its files. Before that audit, every node hashes all of its files of the
dataset from the disk, in a pass that began after the command did. That finds damage that leaves a file's status as it is. Commands share a pass,
a repeated audit reuses it, and it delays no other audit. A live holder that has not hashed makes the audit incomplete.

**Test.** `tests/faults/test_unknown_health.py::test_append_repairs_one_damaged_replica_and_refuses_two`, and
`test_append_faults.py::test_append_to_a_large_dataset_repairs_one_corrupt_replica_and_refuses_two`.

**Rejected.** The first fix hashed only on nodes with up to 256 MiB of the dataset, because of the cost below. That left the first promise broken for
every real dataset. A bound on the age of the last hash breaks it for any damage within that bound.

**Cost.** An append or a save now takes as long as the slowest node needs to read its share of the dataset, and up to twice that if another
command's pass is under way. Appending 1 MiB to 1 GiB on 4 storage nodes took 2.8, 3.1 and 3.1 s, against 1.2, 1.1 and 1.2 s with the limit. The
builds alternated, on 32 shared cores at a load average of about 37. That is 280 MB/s for each node, so by extrapolation 20 TB take 2.5 hours on 16
nodes, and 2.5 minutes on 1,000. Results that are saved to a dataset of their own cost only that dataset's size. A node also spends 1.7 to 1.8 CPU seconds on
the status of 102,400 files.

**Limits.** A node of an earlier release cannot hash, and its files count by their names. `--allow-damage` skips the check
[only for removals](bug-F198-allow-damage-commits-lost-chunks.md).

Any tester, reviewer or developer that this file credits was a model.
