# `revoke --user` left `node` tokens valid

**Found.** By the operator tester. The user's `node` token still read every chunk, and so did the unlisted token of a cache
node.

**Cause.** The role was exempt, so that a user with a storage node's name could not cut that node off.

**Fix.** A second key, `node:NAME`, revokes the name's `node` tokens by time, unless a storage node of the cluster has that
name, which the command then says. Listed ones are also revoked by ID, which covers that case and nodes of earlier releases.

**Test.** `tests/integration/test_revocation.py::test_user_revocation_covers_node_tokens_except_a_storage_nodes_own`.

Any tester, reviewer or developer that this file credits was a model.
