# A dead node that Prometheus reached raised no alert

**Found.** By the operator tester, with a real Prometheus and a partition.

**Cause.** The rule tested only whether Prometheus reaches the node.

**Fix.** It also tests the replicas' count of dead nodes.

**Test.** `tests/integration/test_monitoring.py::test_dead_node_fires_an_alert_although_prometheus_reaches_it`.

Any tester, reviewer or developer that this file credits was a model.
