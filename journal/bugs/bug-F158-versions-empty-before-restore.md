# `versions` listed nothing, with status 0, before a restore

**Found.** As a tester's untried lead, which a test confirmed.

**Cause.** Replicas that were bootstrapped for a restore have the empty catalog of a new cluster.

**Fix.** An empty listing is refused while the catalog has no storage node. The message names the restore and `node add`, since
the replicas cannot tell which is due.

**Test.** `tests/faults/test_unknown_health.py::test_catalog_that_awaits_its_restore_is_not_listed_as_empty`.

Any tester, reviewer or developer that this file credits was a model.
