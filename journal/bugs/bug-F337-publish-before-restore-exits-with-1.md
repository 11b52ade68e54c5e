# F337: a publish during a restore exited at once with 1

**Found by** the operator tester.

**Symptom.** A publish that had retried through the outage failed as soon as the bootstrapped replicas answered, with a status that scripts do not retry.

**Cause.** Its registration was the one request on a dataset that took a missing placement for a conflict.

**Fix.** It answers "unavailable" like the others, so the publish retries for `--timeout`, and then exits with 69.

**Test.** `test_dataset_is_not_reported_absent_before_the_restore` in `tests/faults/test_awaited_restore.py`.

**Cost.** A publish to a new cluster without storage nodes reports that only after `--timeout`.

Any tester, reviewer or developer that this file credits was a model.
