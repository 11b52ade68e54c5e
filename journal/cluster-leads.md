# Leads on the cluster and the operator's tools

Models that tested 820a07a listed these, from reading or from one observation. Each has been tried. Tests are in `tests/faults/`.

| Lead | Result |
|---|---|
| A commit that is sent again publishes a deleted version anew | Fixed with [F1](bugs/bug-F1-late-requests.md): `test_publish_neither_registers_nor_commits_again` |
| A replayed request redoes a cancelled drain or a forced removal | Fixed with F1: `test_membership_changes_are_not_repeated` |
| A joining replica accepts a snapshot that lacks records | Fixed with [F2](bugs/bug-F2-damaged-database-wins.md) |
| A restarted storage node accepts a lower epoch | Fixed with [F3](bugs/bug-F3-disk-from-before-a-restore.md) |
| It serves revoked tokens until its first poll | [F219](bugs/bug-F219-revocation-misses-nodes.md) |
| After a forced removal, an empty owner counts as reconciled | [F8](bugs/bug-F8-forced-removal.md) and [F109](bugs/bug-F109-forced-removal-drains-last-holder.md) |
| A full metadata disk gives no failover, or blocks a recovery | [F231](bugs/bug-F231-full-replica-has-no-failover.md) and [F116](bugs/bug-F116-full-disk-blocks-recovery.md) |
| A commit holds a dataset's lock for an hour | [F236](bugs/bug-F236-commit-waits-for-silent-replica.md) |
| Tens of thousands of versions cause timeouts | None with 50,000. The trial found [F160](bugs/bug-F160-restore-of-many-records-fails.md) |
| The audit reports false losses during a migration | None in 188 statuses, 184 of them during two drains and their cancellations, on 4 nodes with 1,500 chunks |
| An append cannot replace a damaged file whose name is not UTF-8 | [F113](bugs/bug-F113-removal-of-lost-files.md) |
| All replicas restart halfway from etcd 3.4 to 3.5 | See below |
| Cache nodes after a key rotation | [F133](bugs/bug-F133-cache-node-after-rotation.md) and [F261](bugs/bug-F261-rotation-keeps-cache-revoked.md) |
| Registrations in a backup block `delete` | [F118](bugs/bug-F118-restore-revives-ended-runs.md) |
| A cluster of `cluster up` has no documented restore | The runbook has it now. Following it showed [F337](bugs/bug-F337-publish-before-restore-exits-with-1.md) |
| The alerts in a real Prometheus | [F111](bugs/bug-F111-dead-node-raises-no-alert.md), [F221](bugs/bug-F221-rotation-breaks-prometheus.md) and [F245](bugs/bug-F245-monitoring-keeps-empty-file.md) |

## From etcd 3.4 to 3.5

Three members of 3.4.23 were upgraded to 3.5.16 one at a time, and all were killed and restarted halfway. In the one trial in which a member
with 3.4 recovered, the upgrade continued to its end with every record. In the four in which one with 3.5 did, the members with 3.4 could not join. A recovery
starts a cluster of one member, and etcd raises a cluster's version as soon as all of its members have the later one. The member with the newest log has to recover,
whatever its version.

That is the documented limit that 3.4 cannot rejoin 3.5, but it begins earlier than the runbook said. The runbook now upgrades etcd on all three machines
before any restart, and a replica that cannot join names the remedy.

With 3.5.16 on all three, the tests of `test_store_comparison.py`, `test_store_confirmation.py` and `test_store_handover.py` give the same results as with 3.4.
