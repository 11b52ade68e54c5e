# F353: a cache node that enrolled itself was never used, except on loopback

**Found by** the operator tester. The node was `live`, and every run had `bytes_from_caches` 0.

**Cause.** Its fingerprint is part of its address, which only `Connection` splits. The pool of sources therefore chose the context of the cluster's CA, which rejected the self-signed
certificate. Reports of corrupt blocks had the same fault. The tests used 127.0.0.1, which has no TLS.

**Fix.** `Connection` chooses the context itself, by whether it has a fingerprint to compare.

**Test.** `integration/test_enrolled_cache_node.py`, and the script `self_enrolled_cache_node_is_never_used`.

**Cost.** None.

Any tester, reviewer or developer that this file credits was a model.
