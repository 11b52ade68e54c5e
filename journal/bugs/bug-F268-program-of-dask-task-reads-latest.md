# A program that a dask task started read the latest version

**Found by.** The tester of the handles' fixes.

**Symptom.** A run of version 1 submitted a task to a standing worker. The task ran `python -c` or `pinch cat`, which read version 2.

**Cause.** The client's pins were in the task's annotation, and the program had the worker's environment.

**Fix.** A worker wraps `subprocess.Popen` and `os.system`, and gives the program the client's pins as to a submitted job. It does so only
if its own environment lacks one of them. `os.environ` cannot hold them, since tasks of several clients run at once.

**Cost.** Such a program has an agent and a budget of its own.

Native code starts a process with the worker's C environment, and a thread's client can be ambiguous (F262). For those, the worker keeps
`PINCH_DASK_TASK_PINS` in its C environment, with the versions on which the clients of all running tasks and actors agree. A program opens that version,
and refuses a name on which they differ. Other programs are unaffected, and so are tasks whose clients have no pins. Refusing names in every descendant of
a worker was rejected: it would stop scripts that use dask only to launch independent analyses.

**Test.** `test_dask_clients.py`: `test_program_of_a_task_reads_the_version_of_the_client`,
`test_program_that_native_code_starts_reads_the_version_of_the_client` and
`test_program_that_a_thread_starts_beside_another_client_reads_no_other_version`.

Any tester, reviewer or developer that this file credits was a model.
