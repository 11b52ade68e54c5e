# `verify` reported replicas as missing during a drain

**Found.** By the cluster tester: 43 of 123 replicas, although each chunk had two.

**Cause.** It reported every absence on an owner, and asked the former owners only if both owners failed.

**Fix.** It asks them if either fails. An absence is no problem if two other holders, in different failure domains and on
different machines where the cluster has several, have hashed their replicas.

**Test.** `tests/faults/test_unknown_health.py::test_verification_during_a_drain_reports_only_chunks_that_lack_2_replicas`.

Any tester, reviewer or developer that this file credits was a model.
