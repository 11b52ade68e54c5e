# A handle that was saved again during an outage was refused by later runs

**Found by.** The second tester of the handles' fixes.

**Symptom.** A later run opened the handle's version, loaded it and sent it to its `LocalCluster`, which raised `UsageError`.

**Cause.** The pickle records that its run had not pinned the version (F267). A worker refused it whatever the task's client had pinned.

**Fix.** A dask task may read it if its client has pinned that version. For any other task system, a sender that has pinned that version removes
the entry from its new pickle, unless the sender may itself be a worker.

**Cost.** None measured.

**Test.** `test_forwarded_pickles.py::test_dask_worker_reads_a_refused_pickle_for_a_client_of_its_version`.
`test_other_worker_reads_a_refused_pickle_from_a_run_of_its_version` has the other task systems, and an expected failure.

**Open.** A sender with a socket to another program keeps the entry, so a worker of another task system than dask refuses the object.

## Proof

That sender has a socket, has pinned the version, and unpickles and pickles the object. So does a worker that passes the object of a client of another
version on to a second worker, where the read would mix versions. One of the two must get the wrong treatment, and a refusal loses nothing. No fix is left to try.

Any tester, reviewer or developer that this file credits was a model.
