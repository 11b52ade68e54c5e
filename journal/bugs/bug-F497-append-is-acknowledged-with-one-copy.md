# F497, F582: a commit was acknowledged with one copy

**Found** by two testers, which were models.

**Symptom.** A node returned with an empty disk during an append's audit (F497), or while a commit's request was retried (F582). The command exited with 0, and
14 to 25 of 40 chunks had one copy. Saves, study commits and tasks did the same.

**Cause.** A commit stated its confirmation's age, but measured it from the audit's end, and repeated it in each retry. The tests then found siblings: a later base that had
lost a copy, a publish that changes nothing, and a dataset's directory that is deleted under a running node.

**Fix.** The commit names each node's [incarnation](../incarnations.md), which the replica compares just before the transaction.

**Cost.** One round trip from the replica to the nodes in each commit. The protocol changes.

**Test.** `tests/faults/test_outdated_confirmations.py`.
