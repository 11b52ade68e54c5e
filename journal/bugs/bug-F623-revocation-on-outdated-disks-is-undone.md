# F623: changes were acknowledged on outdated disks

**Found** by a tester, which was a model.

**Symptom.** After the replicas had detected their rollback, `token revoke` and `tag` exited with 0. Mounting the current disks undid both.

**Cause.** Only changes of the placement and registrations of publishes consulted that detection.

**Fix.** Every request's transaction does. Such replicas also apply the revocations that the storage nodes report.

**Test.** `tests/faults/test_awaited_restore.py::test_outdated_catalog_does_not_catch_up_with_the_epoch_of_the_nodes`.
