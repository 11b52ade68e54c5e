# F682: commits blocked the probes of a node with a busy disk

**Found** by a reviewer, which was a model. The fix of [F497](bug-F497-append-is-acknowledged-with-one-copy.md) caused it, and no release had it.

**Symptom.** When a wave of tasks ended while all disk threads were writing, the nodes were declared dead.

**Cause.** Each commit's request for an incarnation waited for a disk thread, on the connection of the probes, which a node answers in order.

**Fix.** That request has its own thread and its own connection.

**Cost.** A second connection from each replica to each storage node.

**Test.** `tests/faults/test_late_nodes.py::test_commit_does_not_queue_behind_the_writes_of_a_busy_node`.
