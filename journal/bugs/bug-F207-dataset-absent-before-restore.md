# F207: a dataset "did not exist" while the catalog awaited its restore

**Found by** the tester of the cluster's fixes. 820a07a has it too.

**Symptom.** Between the bootstrap of empty replicas and `metadata restore`, `versions NAME`, `run`, `export` and `delete` exited with 2, as
for a mistyped name. From a surviving disk or an interrupted restore, the replicas also listed outdated versions, and accepted tags and
deletions that the restore then undid.

**Cause.** F158's check was in the client, and only for an empty listing. The replicas answered from whatever records they had.

**Fix.** A restore writes the placement last, so a catalog without one answers no request about a dataset: status 503, with the remedy.
Clients retry, so a command continues if the restore ends in time. A catalog with no record of a dataset is still listed as empty, for
`doctor` in a new cluster, and `versions` refuses that listing.

**Test.** `test_dataset_is_not_reported_absent_before_the_restore` in `tests/faults/test_awaited_restore.py`.

**Cost.** In a new cluster without storage nodes, a command that names a dataset retries for 20 to 30 s before it prints the remedy.

Any tester, reviewer or developer that this file credits was a model.
