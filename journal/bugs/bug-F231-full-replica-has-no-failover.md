# F231: one replica's full disk failed exports and appends

**Found by** the core tester, who exhausted the disk's inodes. With all blocks used instead, etcd exits at once, and every command passed.

**Symptom.** While that replica's etcd still ran, an export of a later version exited with 1, and an append stalled.

**Cause.** The replica stored a fetched manifest page before it used it, and clients take "disk full" as final. An append asked the same replica
again after an error in its audit.

**Fix.** A page that is only read is served although it cannot be stored. A commit's copy still fails. An append asks the next replica after any error.

**Tests.** `test_replica_with_a_full_disk_serves_a_page_but_never_claims_to_hold_it` and
`test_append_asks_another_replica_than_one_that_cannot_read_the_manifest` in `tests/faults/test_replica_failover.py`.

Any tester, reviewer or developer that this file credits was a model.
