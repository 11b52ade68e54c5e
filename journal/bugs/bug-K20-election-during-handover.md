# K20: an election during a clean stop kept the cluster down

**Found by** CI: `test_two_members_restart_cleanly_in_turn_without_the_third` timed out under load.

**Symptom.** With one replica down, a second was stopped by SIGTERM, logged "etcd's log does not end in term 5", and after its
restart the two waited for the third.

**Cause.** The handover read etcd's status, killed etcd, and only then checked that the log ended in the status's term. The check
could fail in two ways, with nothing left to repeat: an election came between the status and the kill, or the status still had the
previous term, because etcd reports the term of the last *applied* entry. A stop during an election skipped the handover altogether,
since no peer reported a leader.

**Fix.** The member commits a barrier before it reads the status, and suspends etcd with SIGSTOP while it checks the log. If a step
fails, it resumes etcd and starts again, for up to 20 s and while a peer runs. After the kill it checks the log once more, because
`cluster down` and systemd send SIGCONT. The notice is unchanged, so a peer of an earlier release accepts it.

**Rejected.** Sending the log's position in the notice. It does not help if the stopping member has won the election.

**Test.** `tests/faults/test_store_handover.py` injects the election after the status, before the suspension, and before the stop.

**Cost.** Such a stop reads the log twice, and takes up to 20 s longer if no leader can be found.

Any tester, reviewer or developer that this file credits was a model.
