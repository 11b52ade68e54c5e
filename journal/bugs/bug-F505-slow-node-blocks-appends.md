# F505, F506, F509, F510: a slow node was worse than a dead one

**Found** by two testers, which were models.

| | Symptom | Cause |
|---|---|---|
| F505 | A node that answered 3 s late failed every append, save and study commit | No audit started while a live holder missed the probe's timeout, and late answers kept it from being dead |
| F506 | An append failed if an unreachable node's bypass expired before the commit | A node was reported only if another had finished the same operation |
| F509 | One unreachable machine with two nodes failed a publish | At most an eighth of the nodes could be bypassed |
| F510 | A healthy node with a large disk was bypassed | Durations were compared without the nodes' shares |

**Fix.** [The rules for late nodes](../slow-nodes.md#a-late-node-must-be-no-worse-than-a-dead-one), which also cover a crash loop.

**Cost.** An append waits several of a late node's round trips. A node that has crashed three times within a minute answers no probe for up to 35 s after its start, and up to 60 s after further crashes.

**Test.** `tests/faults/test_late_nodes.py` and `tests/unit/test_stragglers.py`.
