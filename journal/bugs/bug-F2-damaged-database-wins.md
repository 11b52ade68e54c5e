# F2: one damaged database replaced two intact ones

**Found by** the core tester. A reviewer found the same mistake in a join by reading.

**Symptom.** After a power cut and one flipped bit in a leaf's element count, the latest versions were gone on all three replicas,
the status was healthy, and the next publish reused a number.

**Cause.** The newest *log* chose the copy, and its records were checked one by one, so a missing record passed. etcd does not apply
an entry twice, so an intact log does not repair the database. The other two copies were then deleted. A learner likewise accepted
the leader's database file unseen.

**Fix.** `store/copies.py` and `store/comparison.py`.

- Each stopped peer starts etcd alone on a clone of its copy, without a certificate that a member accepts, and returns its revision
  and a digest of its records. It commits its whole log only if that is a prefix of the winner's. The winner compares its own records
  at those revisions before it admits a second member.
- The winner is set aside if both peers contradict it, or if a peer with a prefix of its log has later writes. One contradicting peer
  is overruled if it also differs from the third copy. Otherwise the two list the revisions whose receipt they lack, back to
  the last compaction. An intact copy has no such gap, so the one with more is damaged. Any other conflict makes the replicas wait and name it.
- A learner compares its new copy with each serving peer's before it adopts it. The scrub does so every 10 minutes, and replaces a
  copy that two equal ones contradict.
- A replaced copy stays as `previous-ID` until the next replacement.

**Rejected.** etcd's corruption checks compare only running members. Equal digests alone miss a lost tail, since the records are equal
at the lower revision. A field in `member.json` would fail the checksum of every existing file.

**Remains.** A peer of an earlier release cannot summarize its copy, and is not compared. If the third copy is too old to compare, and the
damage leaves no gap in the last 1,000 or more revisions, an operator has to choose. That needs a lagging replica, an outage of all three and a damaged
database at once. Nothing is lost. The compacted case of `test_members_settle_a_conflict_that_the_third_copy_is_too_old_for` is the expected failure.

## Attempts

The search for gaps was built for that test, and settles its two other cases. With the history compacted first, neither copy has a gap, and it fails.

## Proof

After a compaction, one copy has a record that the other lacks. Either the record is live, and the second disk has lost it, or it was deleted, and a lost write
has left its old page in the first disk's tree. Each is one damaged disk. Both give the same records with valid checksums, since compaction has removed the
deletion. The third copy predates the record, and the logs keep two segments, and start at a snapshot after a join. Any choice thus loses or revives a version
in one of the two histories. A digest of all records, kept in the store, would be missing or outdated in every copy that an earlier release has written to.

**Test.** `tests/faults/test_store_comparison.py` and `test_store_scrub.py`.

**Cost.** A recovery needs disk space for a clone on each peer, and each replica keeps two copies. A join reads the records on all three replicas.
With 50,000 records of 300 bytes, and both builds running at once on 32 cores at a load average of about 100, the medians of three trials were:

| Until it serves | 820a07a | With the comparison |
|---|---|---|
| One replica, after SIGKILL | 5.7 s | 10.0 s |
| All three, after SIGKILL | 15.1 s | 20.2 s |

**Other checks.** In 60 recoveries with random damage to one member's database or log, all three members ended with every acknowledged write, and none
waited; 12 set a copy aside. Clusters of 585ef15 and of 820a07a kept every version through five power cuts and four clean restarts with old and new
replicas mixed. Eight of the comparison tests also ran, and pass, with etcd 3.4.16. [cluster-leads.md](../cluster-leads.md#from-etcd-34-to-35) has the trials of 3.5.

Any tester, reviewer or developer that this file credits was a model.
