# A URL sent as text mixed versions

**Found by.** A documented limit. The handles tester reproduced it.

**Symptom.** A run of version 1 sent `pinch://NAME/...` to a standing dask worker, which read version 2.

**Cause.** Text carries no pin, and the worker has an agent of its own.

**Fix.** A worker that has the run's environment uses its pins. At first, any other `dask worker` refused a name or a tag. Now a client
that has imported `pinch` adds its run's address and pins to each graph as an annotation, and the worker opens that version. It refuses
only a name that the client's run has not resolved. A thread without a task, such as Zarr's, needs all running tasks to agree. dask has no
public hook for this, so `Client._send_to_scheduler` is wrapped. The annotation is text, so a scheduler or worker needs no Pinch.

**Cost.** Each submission asks the agent for its pins: 2,000 trivial `submit` calls with their results took 2.1 ms each instead of 1.5, on a
busy machine. Asking in the submitting thread took 5 to 6 ms, since each system call then waited for the GIL. On a dask worker, each path of a URL is checked against the current task.

**Test.** `test_dask_clients.py`, and `test_travelling_pins.py::test_independent_dask_worker_reads_the_version_of_its_client_or_refuses`.

**Open.** A worker of another task system that gets a name as text reads the latest version. So does a dask worker of release 0.1, until it is
upgraded. Expected failure: `test_travelling_pins.py::test_name_that_reaches_another_task_system_as_text_mixes_no_versions`.

## Proof

Such a worker gets the same bytes, in the same environment, from a client of version 1 and from one of version 2, so no answer is right for both. It
makes the same calls as a script that has read the name from its input, for which the latest version is promised, so it cannot refuse either. The
client cannot add its pin: the text is the user's own string, in a transport that Pinch does not know. No fix is left to try.

Any tester, reviewer or developer that this file credits was a model.
