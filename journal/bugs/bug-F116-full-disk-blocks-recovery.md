# F116: a full disk on the replica with the newest log blocked the recovery

**Found by** the operator tester.

**Symptom.** After a restart of all three replicas, the two with healthy disks waited for ever for the third, which could not write its term.

**Cause.** Only the newest log may recover, and it needs to write.

**Fix.** A stopped member deletes the 64 MB segment that etcd has preallocated. Sealing the log frees the unused part of the current one.

**Rejected.** Letting the second log recover. If its disk was rolled back, that loses writes.

**Remains.** If another program fills the freed space too, the replicas wait and name the full disk. That takes a crash of all three replicas and a disk that fills twice, which is outside the guarantees, so it has no expected failure.

**Test.** `test_member_with_the_newest_log_recovers_on_a_full_disk` in `tests/faults/test_store_comparison.py`.

Any tester, reviewer or developer that this file credits was a model.
