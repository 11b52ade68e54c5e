# A dask task that starts a program is refused to another client, although it reads no dataset

**Found by.** The tester of the handles' fixes. A cost of the fix of F142. It is open.

**Symptom.** A client with a pin holds the result of `submit(subprocess.check_output, ["echo"])`. A client without that pin submits the same call and gets `UsageError`.

**Cause.** A task that starts a process counts as having resolved all names of its client, since the worker cannot observe what that process reads.

## Attempts

Without that record, the expected failure passed. But the second client then got the result of `pinch cat NAME` for version 1 while version 2 was the latest:
`test_dask_clients.py::test_result_of_a_program_that_reads_a_name_is_not_shared` failed. The refusal is the lesser fault.

A report from the program to the worker would not settle it: the program may run an earlier release, or read in a job on another machine.

**Test.** Expected failure: `test_dask_clients.py::test_result_of_a_program_that_reads_no_dataset_is_shared`.

Any tester, reviewer or developer that this file credits was a model.
