# F22: `node add` failed after adding nodes, or accepted an address that broke a restore

**Found by** the operator tester, with `127.0.0..1` and `[:::1]`.

**Cause.** Only the characters of a host were checked. The certificate's stricter check ran after the nodes were registered, and the HTTP client let a `ValueError` out.

**Fix.** `node add`, `cache add`, `cluster create` and a replica's move check the host first. A malformed address that is already stored counts as an unavailable node.
`node add` also refuses the name of a cache node, whose directory it would have overwritten.

**Tests.** Three in `integration/test_node_provisioning.py`, and the scripts `node_add_fails_after_adding` and `mistyped_address_blocks_restore`.

Any tester, reviewer or developer that this file credits was a model.
