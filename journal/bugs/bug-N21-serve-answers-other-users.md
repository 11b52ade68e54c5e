# `pinch serve` answered any local user who had seen its URL in `ps`

Known since the last round.

**Cause.** Only a run's gateway checked the owner of a client's socket.

**Fix.** Without TLS, `pinch serve` makes the same check, also for IPv6. TLS states that it is meant for others.

**Open.** A presigned URL still contains the secret. That needs a separate access key, and the verification of signatures.

**Test.** `tests/integration/test_gateway_protocols.py::test_other_user_cannot_read_with_the_secret`.
