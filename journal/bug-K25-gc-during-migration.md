# `gc` might never finish during a migration

**Found.** It was a recorded limit of [garbage collection](garbage-collection.md).

**Cause.** A migration changes the epoch every 10 s. Each change restarted the walk of the manifests and the sweep, up to 20
times.

**Fix.** An attempt keeps the marked pages and each node's position, and only attempts without progress count. Garbage that
moves to a range that was swept stays until the next `gc`.

**Test.** `tests/unit/test_cluster_limits.py::test_collection_finishes_although_every_attempt_meets_a_new_epoch`.
