# A handle that was saved again during an outage was refused by later runs

**Found by.** The second tester of the handles' fixes.

**Symptom.** A later run opened the handle's version, loaded it and sent it to its `LocalCluster`, which raised `UsageError`.

**Cause.** The pickle records that its run had not pinned the version (F267). A worker refused it whatever the task's client had pinned.

**Fix.** A dask task may read it if its client has pinned that version. Another task system's worker does not know its client, and still refuses.

**Cost.** None measured.

**Test.** `test_forwarded_pickles.py::test_dask_worker_reads_a_refused_pickle_for_a_client_of_its_version`.
