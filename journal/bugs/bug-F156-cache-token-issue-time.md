# `revoke --user` could miss a node's token

**Found.** In a review of the revocations.

**Cause.** A token's time of issue came from one machine's clock: a replica's for an enrollment, and the administrator's for `cache add`,
`node add` and `rotate-keys`. With a fast clock the token was later than the revocation. With a slow one, or just after a revocation, it was
revoked from the start.

**Fix.** An enrollment's token is issued and listed like any other, so `revoke --user` revokes it by its ID. `cache add` and `node add` take the
cluster's time, or one second after the name's last revocation, and each revocation is later than the previous one. If the cluster is stopped,
`cache add` uses the time 0, which every revocation of the name covers. A rotation keeps a storage node's time of issue.

**Tests.** `tests/faults/test_unknown_health.py::test_cache_token_is_issued_after_and_covered_by_revocations_of_its_name`, and in
`tests/faults/test_wrong_clocks.py` the tests of node tokens.

**Rotations.** A rotation runs without the cluster, and dates a cache node's token by the administrator's clock. Keeping the earlier time was tried, and
left a revoked node revoked (F261). The token's ID is now a hash of the new public key and the node's name, and `revoke --user` also revokes that
ID. No revocation from before the rotation has it. The `rotation` case of those tests shows this.

**Cost.** A revoked name can be added again only while the cluster runs. The
administrator's token in `client.toml` still has its machine's time, since it must be issued without the cluster: `revoke --file` covers it.
