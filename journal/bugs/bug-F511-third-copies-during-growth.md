# F511: third copies that do not fit are accepted during growth

**Found by** a model tester, at 2fda4512. The new node filled, and the cluster stayed degraded.

**Cause.** The check counted only the homes that the change added, and not what a migration had yet to copy.

**Fix.** It compares each node's final share with what it stores and has free. A silent node is judged by its recorded capacity, and one that has never started is refused.

**Test.** `tests/faults/test_full_disks.py::test_third_copies_are_refused_if_they_do_not_fit_after_a_migration`
