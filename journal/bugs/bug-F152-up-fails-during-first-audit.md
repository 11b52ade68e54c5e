# `cluster up` stopped a working cluster whose nodes were hashing

**Found.** By the cluster tester, as a regression of [the inspection](bug-K2-damaged-file-counts-as-copy.md). After an upgrade or
a `chmod -R` on a slow disk, `up` failed after 3 minutes.

**Cause.** A replica holds a status request for 8 s while an audit runs, and `up` gave it 5 s.

**Fix.** `up` waits as long as `status` does. In the tester's case it returned after 16 s.

**Test.** `tests/faults/test_unknown_health.py::test_start_succeeds_during_a_long_audit`.

**Cost.** A node that restarts still hashes the interrupted dataset from its start. That delays only `status --check` and appends.

Any tester, reviewer or developer that this file credits was a model.
