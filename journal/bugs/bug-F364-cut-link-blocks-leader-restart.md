# F364: with its followers cut apart, a clean restart of the leader stopped the cluster

**Found by** the core tester. A variant of [F12](bug-F12-silent-replica-blocks-restart.md), which 820a07a has too.

**Symptom.** All three replicas ran and answered, but had no quorum until the link worked again.

**Cause.** The leader stopped without a handover, since two peers were serving. Both knew only it, and could not elect each other.

**Fix.** A leader first makes one peer the leader, and has the other commit a barrier. If that one cannot follow, it loses its leader, and the
existing handover to the only serving peer applies.

**Test.** `test_leader_restarts_cleanly_while_its_followers_are_cut_from_each_other` in `tests/faults/test_store_faults.py`.

**Cost.** A leader's clean stop includes a transfer of leadership. After a crash instead of a clean stop, the replicas wait for the link, for the
reason of [K23](bug-K23-two-replicas-without-quorum.md).

Any tester, reviewer or developer that this file credits was a model.
