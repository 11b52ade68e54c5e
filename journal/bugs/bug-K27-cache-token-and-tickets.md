# A cache node's token wrote chunks, and a ticket outlived its revocation

**Found.** Both were recorded limits.

**Cause.** A cache node had a storage node's role. A ticket named only a chunk.

**Fix.** A cache node's token has a claim that leaves it only the revocations, the placement and its announcement. A new role
would be refused by nodes of earlier releases, and a test of membership would stop a removed node from handing its chunks off. A
ticket has its time of issue, and lasts 10 s. A worker states in its offer that it checks this, so releases mix.

**Test.** `tests/faults/test_unknown_health.py::test_cache_token_grants_no_chunks`;
`tests/unit/test_cluster_limits.py::test_ticket_expires`.

**Cost.** A worker whose clock is over 10 s off serves no peer. A cache node's existing token keeps its rights until it is
replaced.
