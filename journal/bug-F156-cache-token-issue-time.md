# `revoke --user` could miss a cache node's token

**Found.** In a review of the revocations.

**Cause.** An enrollment took its time of issue from the replica's own clock, and was not listed. With a fast clock the token was
later than the revocation, and just after a revocation it was revoked from the start.

**Fix.** It is issued and listed like any other token, so `revoke --user` revokes it by its ID.

**Test.** `tests/faults/test_unknown_health.py::test_cache_token_is_issued_after_and_covered_by_revocations_of_its_name`.

**Open.** `pinch cache add` signs its token without the cluster, by the administrator's clock. `revoke --file` does not depend on
it.

**Expected failure.** `tests/faults/test_known_issues.py::test_revocation_covers_a_cache_token_from_a_fast_clock`.
