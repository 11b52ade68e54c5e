# A URL sent as text mixed versions

**Found by.** A documented limit. The handles tester reproduced it.

**Symptom.** A run of version 1 sent `pinch://NAME/...` to a standing dask worker, which read version 2.

**Cause.** Text carries no pin, and the worker has an agent of its own.

**Fix.** A worker that has the run's environment uses its pins. Any other `dask worker` refuses a name or a tag without a pin, and
names the remedy. Passing pins through the scheduler was weighed: a script that reads only the mount runs no code of Pinch that could
send them, so a worker could never trust their absence.
The client's stream also has no message that carries such data ahead of its tasks, and a client name set by the launcher would
give stale pins to a script that has left the run. Workers of other task systems cannot be told from scripts, so the limit remains
there. Two tests that gave `dask worker` a bare name now give it the label.

**Test.** `test_travelling_pins.py::test_independent_dask_worker_refuses_a_name_that_arrives_as_text`.
