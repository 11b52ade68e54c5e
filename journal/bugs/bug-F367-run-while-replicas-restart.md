# F367: a run that started while all replicas were stopped exited with 69, where the runbook said that it pauses

**Found by** the operator tester, in step 3 of moving a replica.

**Cause.** The documents were wrong. When every replica refuses connections, a run ends after 2 s on purpose, as in both releases: that is usually a wrong address or a stopped cluster.
The promise to wait covers a busy and a silent cluster. No analysis has started, and 69 is documented as worth a retry.

**Fix.** The runbook and the table of exit statuses say so. The behaviour is unchanged, so the tester's script still exits with 1.

**Test.** `integration/test_run.py::test_bad_configuration_is_named` has the status and the message.

**Cost.** None.

Any tester, reviewer or developer that this file credits was a model.
