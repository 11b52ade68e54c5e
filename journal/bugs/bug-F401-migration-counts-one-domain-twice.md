# F401: a migration counted one failure domain twice

**Found by** the tester of the cluster's last fixes. A regression from [F339](bug-F339-restart-during-migration.md), which no release has, and a gap in the fixes of F369 and F388.

**Symptom.** Two racks each replaced a machine, and one source restarted empty. It copied nothing back, and an append committed with chunks that only the other rack had.

**Cause.** The audit and the repair of a moving group compared only machines.

**Fix.** Holders in one failure domain count as one copy, unless both owners are in it. An owner from before the move always counts. A damaged holder pulls the chunks that only one other domain has.

**Test.** `test_holders_in_one_failure_domain_are_one_copy` and `test_damaged_holder_pulls_a_chunk_that_only_one_other_failure_domain_has` in `tests/unit/test_audit_machines.py`.

Any tester, reviewer or developer that this file credits was a model.
