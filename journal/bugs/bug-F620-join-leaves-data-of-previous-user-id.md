# F620, F625, F626, F627: four mistakes of the operator's tools

**Found** by a tester, which was a model.

| | Symptom and cause | Fix |
|---|---|---|
| F620 | After a reinstallation with another user ID, the node could not read its chunks. `join` changed the owner of two levels only | It changes every file that has another owner. That costs a `stat` of each file, and the node hashes the changed ones again |
| F625 | A killed `cluster up` left nodes that no command knew. It wrote `cluster.json` only after starting all | It first records that it is starting. With that mark, nodes are found by their data directories |
| F626 | The upgrade through a new environment left a node's unit on the old one | The steps repeat `join` |
| F627 | `token revoke --user ""` revoked all tokens without a user | It is refused |

**Test.** `tests/integration/test_node_provisioning.py`. F626 has none.
