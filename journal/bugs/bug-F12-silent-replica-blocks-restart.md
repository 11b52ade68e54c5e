# F12: one silent replica kept a second from restarting

**Found by** the core tester and the history tester.

**Symptom.** With one replica paused or without its disk, a clean restart of another stopped all new runs and publishes.

**Cause.** Before each join or recovery, a replica copies its peers' manifest pages. It tolerated only a refused connection.

**Fix.** A peer that cannot list its pages, or fails three times to send them, is left out. One peer must still succeed. A page that only the
failed peer has is fetched from the storage nodes, as with a dead peer.

**Test.** `tests/faults/test_replica_restart.py`.

**Cost.** A paused peer delays the restart by its timeouts: 10 s for the listing, and 3 s for each round of reports.

Any tester, reviewer or developer that this file credits was a model.
