# A pool read another version than a dask worker had read for its script

**Found by.** The last tester of the handles' fixes.

**Symptom.** A script loaded a handle of version 1 and submitted it to a standing dask worker. Its `spawn` pool then opened the name
and read version 2, with status 0.

**Cause.** The fix of F206 kept the submitted pins in a variable of one process, and found a submission by searching the call stack.

**Fix.** One rule replaces both: a run that pickles an unpickled object again first opens its version. The agent then has the pin for
every process and command of the run, whatever carries the pickle. A process that is only a dask scheduler or worker passes the object on
unchanged. Unpickling still opens nothing (F78).

A file system's pickle has the pins of all datasets of its run, and opening them all would bring back F143. So each dataset's URLs get
an instance of their own, and a pickle names the datasets of its instance. For any other dataset that the forwarding run has not pinned,
a worker of another run refuses to read.

**Cost.** Pickling or deep-copying an unpickled object can start the agent, so the options of a later `pinch.open` do not apply, and it
needs the cluster. At 820a07a, loading did the same.

**Test.** `test_forwarded_pickles.py`: `test_all_processes_keep_the_version_that_a_dask_worker_has_read`,
`test_forwarded_fsspec_object_pins_only_its_own_dataset` and `test_dask_worker_refuses_a_dataset_that_the_forwarding_run_has_not_pinned`.

Any tester, reviewer or developer that this file credits was a model.
