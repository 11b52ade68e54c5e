# F458: a run that had ended after its token was revoked blocked `delete` for 30 days

**Found by** the core tester, in a load record. Also at 820a07a, and with an expired token.

**Cause.** The request that ends a run is authorized by the run's capability, which is revoked with the token.

**Fix.** A run's record has its token's claims, and `delete` ignores a run whose token is revoked or expired: both are permanent, and end the run's access to storage.
Accepting a revoked capability for that one request was rejected, since P99 has no exception.

**Test.** `tests/integration/test_revoked_runs.py`.

**Cost and limits.** One more field in a run's record. Such a run blocks no deletion even while it is alive, including the up to 20 s in which storage nodes still serve it.
A record that a replica of an earlier release has written or renewed, or whose run was admitted with two tokens, counts as before.

Any tester, reviewer or developer that this file credits was a model.
