# F583: recurring damage on one node hung all appends

**Found** by a tester, which was a model.

**Symptom.** While a scrub kept finding corrupt chunks, or a node kept restarting, appends to any dataset repeated their audit forever, and ignored `--timeout`.

**Cause.** Any damaged group or restart outdated every audit, and neither that nor a refused commit counted against a deadline.

**Fix.** An [incarnation](../incarnations.md) belongs to one dataset, and returns to its value after a repair. A node in a crash loop is dead. After three repetitions, further ones count against `--timeout`.

**Test.** `tests/faults/test_late_nodes.py`.
