# F430: dask clients that connected at once timed out

**Found by** the second tester of the handles' fixes. A regression of the fix for F420: of 100 clients of a script's own scheduler, 91 timed out on a busy machine.

**Cause.** The scheduler scanned the machine's sockets for each client, on its event loop.

**Fix.** A scan serves every connection that it contains, for 1 s. The tester's 250 clients then all succeeded, in 11 s. A client that connects alone still costs one scan.

**Test.** `tests/unit/test_dask_peers.py`, which failed before the fix.

Any tester, reviewer or developer that this file credits was a model.
