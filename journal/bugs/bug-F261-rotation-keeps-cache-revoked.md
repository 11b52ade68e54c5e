# F261: after a key rotation, a revoked cache node's new token was revoked too

**Found by** the tester of the cluster's fixes. A regression from F156's fix.

**Symptom.** A leaked cache node was revoked by name and the keys were rotated, as the runbook says. The reinstalled node exited with 77.

**Cause.** The rotation kept each token's time of issue, which the revocation covers.

**Fix.** A cache node's token has the time of the rotation again. [F156](bug-F156-cache-token-issue-time.md) covers a fast clock by the token's ID.

**Test.** `test_rotation_gives_a_revoked_cache_node_a_valid_token` in `tests/faults/test_wrong_clocks.py`.

Any tester, reviewer or developer that this file credits was a model.
