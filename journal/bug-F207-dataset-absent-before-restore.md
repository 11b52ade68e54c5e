# F207: a dataset "does not exist" while the catalog awaits its restore

**Found by** the tester of the cluster's fixes. Rank 3, and open. 820a07a has it too.

**How it shows.** Between the bootstrap of empty replicas and `metadata restore`, `versions NAME`, `run`, `export` and `delete` exit with 2, as for a mistyped name. Nothing is lost.

**Cause.** F158's check is in the client, and only for a listing without a name. The replicas answer from the empty catalog.

**Fix to try.** While the placement has no node, the replicas' "does not exist" should be an unavailability that names the restore. None has been attempted.

**Test.** `faults/test_awaited_restore.py`, expected to fail.
