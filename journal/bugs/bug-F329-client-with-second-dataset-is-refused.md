# A second client of a script's LocalCluster was refused for a dataset that its graph did not read

**Found by.** The second tester of the handles' fixes.

**Symptom.** The host held a persisted result. A client with the same version and a further dataset submitted the same graph, and got
`this dask scheduler has tasks of a run that has not yet resolved`.

**Cause.** The fix of F265 took only the state `memory` for finished. A finished graph's intermediate tasks are `released`.

**Fix.** A released task that has had a result is finished too. The host has pinned whatever it read.

**Cost.** None measured.

**Test.** `test_dask_clients.py::test_scheduler_shares_a_persisted_graph_with_a_client_of_a_further_dataset`.

Any tester, reviewer or developer that this file credits was a model.
