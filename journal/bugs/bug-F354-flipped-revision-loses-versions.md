# F354: one flipped bit on a running replica lost acknowledged versions

**Found by** the core tester. 820a07a has it too.

**Symptom.** After a bit of a record's `mod_revision` had flipped in one etcd database, a publish through that replica printed a version that the other two
never got. Or the replica missed a version, and `gc` through it deleted that version's chunks.

**Cause.** Each etcd member evaluates a transaction's comparisons on its own database, and no checksum covers a revision. A replica trusted its own
member's outcome. Only the scrub compared the copies, every 10 minutes.

**Fix.** `store/confirmation.py`. A transaction's receipt shows which branch it took, and each failed part of a batch leaves a key below it. The
replica sends a digest of these to both peers, and returns the outcome only once one has the same. A peer with another digest serves nothing until the third
has answered. A replica that both others contradict replaces its copy.

**Rejected.** Comparing values instead of revisions moves the fault to a flipped value, and lets a record that changes back pass. A checksum cannot
cover a revision, which etcd assigns after the write.

**Test.** `tests/faults/test_store_confirmation.py`.

**Cost.** Each write takes a local read and a request to a peer, and needs that peer's Pinch process as well as its etcd. With
`python -m benchmarks.cluster.admission --runs 500 --start-seconds 4 --run-seconds 1 --processes 2`, the median admission took 61, 75 and 85 ms
instead of 54, 56 and 65 ms. The builds alternated, on 32 shared cores at a load average of about 37.

**Limits.** A peer of an earlier release confirms nothing, so its answer is accepted. Reads are not confirmed: the damaged replica can answer from its
own copy until the peers' requests reach it, or until its scrub if it is cut off from them too.

The expected failure is `test_damaged_member_answers_no_read_from_its_own_copy`: a read through that replica returns the flipped revision. No wrong answer of a command was reproduced.

## Attempts

Each read was confirmed like a write: a new peer request returns the digest of the same range at the same revision (46 lines in four files). **It works, but was too large to land.**
With `pytest --runxfail`, the expected failure passed, and so did the 51 tests of `test_store_faults.py` and `test_store_contract.py`.

- It changes the peers' protocol and the path of every metadata request, and each read then needs a peer's Pinch process. It was not run with an earlier release's peers, or under the checker.
- The median `get` took 17 to 19 ms instead of 10 to 11, and a range of 5,000 records 233 to 265 ms instead of 131 to 135. That is three alternating runs on a `StoreCluster`, with 32 shared cores at a load average of about 35.
- Four tests of `test_store_confirmation.py` timed out in `damage_revision`, which waits for the wrong read that the change prevents. They would need another way to detect their flip.

Any tester, reviewer or developer that this file credits was a model.
