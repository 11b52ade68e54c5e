# F245: `cluster monitoring` kept the empty file of a failed attempt

**Found by** the operator tester.

**Symptom.** After an attempt on a full disk, the rerun succeeded and left an empty `prometheus.yml`, so nothing was scraped.

**Cause.** Files were written in place, and an existing one is never replaced.

**Fix.** Each file gets its name only once it is complete.

**Test.** `test_failed_attempt_leaves_no_monitoring_file_that_a_rerun_keeps` in `tests/integration/test_operator_files.py`.

Any tester, reviewer or developer that this file credits was a model.
