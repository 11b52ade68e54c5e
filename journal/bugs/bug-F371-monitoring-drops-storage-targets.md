# F371: `cluster monitoring` during a restore removed the storage nodes from Prometheus

**Found by** the operator tester.

**Symptom.** Run between the bootstrap of the replicas and `metadata restore`, as by a timer, the command exited with 0 and wrote `targets.json` without storage nodes, which silenced their alerts.

**Cause.** The status of an empty catalog has no storage nodes, and was taken for the cluster's.

**Fix.** If the catalog has no storage nodes and the file has some, the command exits with 69 and changes nothing. `pinch versions` without a name, which gave 1 in that state, gives 69 too.

**Test.** `tests/integration/test_operator_files.py::test_monitoring_keeps_the_storage_targets_until_a_restore_is_complete`, and for `versions`, `tests/faults/test_unknown_health.py`.

**Cost.** Another cluster's directory can be reused only after `node add`, or after deleting `targets.json`.

Any tester, reviewer or developer that this file credits was a model.
