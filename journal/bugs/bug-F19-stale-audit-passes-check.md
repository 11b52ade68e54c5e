# `status --check` passed on an old audit

**Found.** By the history tester, and in an earlier promise check. On a loaded cluster, it named neither a single nor a lost
chunk.

**Cause.** After 8 s, the status returned the previous audit as if it were current. Each `gc` made audits slow, since its new
epoch had every dataset listed again.

**Fix.** Such a status is `unconfirmed`, and `--check` waits for an audit that began after the command. Only a change of the
members or groups has unchanged datasets listed again, four at a time.

**Test.** `tests/unit/test_audit_logic.py::test_unfinished_or_failed_audit_is_no_result`.

**Cost.** `--check` takes as long as an audit.

Any tester, reviewer or developer that this file credits was a model.
