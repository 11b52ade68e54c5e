# F429: an append committed although a restarted node had not hashed its files

**Found by** the tester of the cluster's last fixes. A gap in [K1](bug-K1-append-inherits-damage.md). A node with a silently damaged replica restarted during the append's hash pass.
The append committed, and the loss of the other node lost the new version.

**Cause.** An audit's completeness was reported only together with damage. The same tester found that a single copy, seen after a second long audit, failed the append at once: that audit had used up `--timeout`.

**Fix.** An incomplete audit is never current, so the publisher asks for another. The time during which an audit runs does not count against `--timeout`, since that node hashes again.

**Test.** `tests/unit/test_incomplete_audit.py`. In the tester's script, the node then made 448 direct reads instead of 33. Appends also succeeded with storage nodes of 585ef15 and 820a07a, and after a node's kill.

**Cost.** An append waits for the restarted node's whole pass, and fails after `--timeout` if a live holder never hashes.

Any tester, reviewer or developer that this file credits was a model.
