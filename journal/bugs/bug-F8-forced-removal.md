# Single copies counted as replicated after a forced removal

**Found.** By the history tester. After `node remove --force`, the status had no under-replicated group, and an append committed
over 22 to 28 chunks with one copy.

**Cause.** A group counted as replicated if no holder had lost anything, which assumes that two of its holders have acknowledged
each chunk. The removal had replaced one with an empty node.

**Fix.** An owner that has not reconciled counts as damaged in the groups that have lost a holder. A group without a former
owner is replicated only once both owners have reconciled, which also holds for nodes of earlier releases.

**Test.** `tests/faults/test_unknown_health.py::test_append_waits_for_the_repair_after_a_forced_removal`.

Any tester, reviewer or developer that this file credits was a model.
