# Corrupt bytes from a forwarding node started no repair

**Found.** By the history and stress testers. With 40 storage nodes, 5 of 10 nodes that had sent corrupt bytes quarantined
nothing.

**Cause.** A forwarding node verifies nothing, and the worker blamed it. Reports beyond four at a time were dropped too.

**Fix.** The worker reports the chunk to all of its replicas, each of which hashes its own file. Reports queue, and a run that
ends with some pending waits up to 2 s for them.

**Test.** `tests/faults/test_proxies.py::test_corrupt_bytes_from_a_proxy_are_reported_to_the_replicas`;
`tests/unit/test_cluster_limits.py::test_every_corrupt_chunk_of_a_burst_is_reported`.

Any tester, reviewer or developer that this file credits was a model.
