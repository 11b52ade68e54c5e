# F244: both replicas went to one failure domain while the other's node had never started

**Found by** the core tester.

**Symptom.** A rack's only node was drained before its replacement had started. All chunks moved into the other rack, and publishes succeeded.

**Cause.** Only nodes that have reported their machine select the rule of separation. They were all in one domain, so a rule without domains won. A node
of 585ef15 reports no machine either, so by reading, upgrading one rack first had the same effect.

**Fix.** While those nodes declare fewer than two domains, the domains alone separate the replicas, so publishes wait for the second. A drain that
would leave one started domain is refused.

**Tests.** The last two of `tests/unit/test_topology.py`.

Any tester, reviewer or developer that this file credits was a model.
