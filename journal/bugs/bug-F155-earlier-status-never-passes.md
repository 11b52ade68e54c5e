# An earlier release's `status --check` never passed if an audit took over 8 s

**Found.** In a review of [the fix for stale audits](bug-F19-stale-audit-passes-check.md).

**Cause.** That client does not say when it began to wait, so each of its requests demanded a new audit.

**Fix.** A replica remembers the first of consecutive such requests that went without a result, if they are at most 10 minutes
apart. An audit that began after it answers one request. Accepting any earlier audit was ruled out, because a first check after
damage would pass.

**Test.** `tests/faults/test_unknown_health.py::test_status_client_of_an_earlier_release_gets_the_audit_of_its_previous_request`,
in one process.

**Cost.** Such a client needs `--wait` or a second check. The replica cannot tell two of them apart, so one may get the audit that
another has requested.
