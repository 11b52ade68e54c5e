# An append inherited chunks with one good copy or none

**Found.** It was a recorded limit of [appending](appending.md), which the history tester confirmed: after an append over a
corrupt replica, the loss of the other node lost the new version.

**Cause.** The append accepted an audit of any age, or none, and the audit counted names.

**Fix.** The append waits for an audit of its dataset that began after its uploads, in which every node
[inspects](bug-K2-damaged-file-counts-as-copy.md) its files. A node that holds up to 256 MiB of the dataset also hashes all of
it from the disk, which finds damage that leaves a file's status as it is.

**Test.** `tests/faults/test_unknown_health.py::test_append_repairs_one_damaged_replica_and_refuses_two`.

**Cost.** Measured on 32 shared cores at a load average of about 110, three runs each. Appending 1 MiB with 4 storage nodes took
4.0, 3.6 and 3.7 s instead of 1.9, 2.4 and 2.4 s on a base of 400 MiB, which is hashed in full. On 700 MiB, which is not, it
took 4.1, 2.7 and 4.8 s instead of 2.5, 2.6 and 3.9 s. A node spends 1.7 to 1.8 CPU seconds on the status of 102,400 files, so
an append's time now grows with its dataset: by extrapolation, 11 s for 20 TB on 16 nodes with cached inodes, before the
listing.

**Open.** Hashing everything was measured and ruled out for larger datasets. A node hashed 240 MiB in 1.4 to 1.6 s, with 0.2 CPU
seconds. At that rate, each append to 20 TB on 16 nodes would take over 4 hours, and at the CPU's limit 35 minutes. Damage with
an unchanged status is therefore inherited there until the scrub, a read or `verify` finds it. `--allow-damage` skips the
check [only for removals](bug-F198-allow-damage-commits-lost-chunks.md).
