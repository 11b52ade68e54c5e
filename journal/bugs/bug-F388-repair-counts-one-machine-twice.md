# F388: a repair during a migration counted one machine twice

**Found by** the tester of the cluster's fixes. A regression from [F339](bug-F339-restart-during-migration.md), which no release has.

**Symptom.** Two machines each replaced a disk, and one source restarted empty. It copied nothing back, and an append committed with chunks that only the other machine had.

**Cause.** A damaged holder pulled only the chunks that one other holder had, although a source and a new owner can share a machine. The fix of
[F369](bug-F369-two-copies-on-one-machine.md) also missed the earlier of two new owners.

**Fix.** The holder also pulls the chunks that only one other machine has. The audit counts either owner as the source on its machine, if another source is elsewhere.

**Test.** The last two tests of `tests/unit/test_audit_machines.py`.

**Cost.** While a cluster grows from one machine to two, a new node that restarts counts again only once it has pulled its groups, and appends wait for that.

Any tester, reviewer or developer that this file credits was a model.
