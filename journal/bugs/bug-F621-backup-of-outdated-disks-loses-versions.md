# F621: a backup of outdated disks got the current date

**Found** by a tester, which was a model.

**Symptom.** The replicas had detected their rollback, but the hourly backup succeeded. Restoring the latest backup then lost versions that the previous one had.

**Cause.** The export did not consult that detection. **Fix.** It is refused, like a publish, while the catalog has a placement and a storage node has seen a later epoch.

**Test.** `tests/faults/test_awaited_restore.py::test_outdated_catalog_does_not_catch_up_with_the_epoch_of_the_nodes`.
