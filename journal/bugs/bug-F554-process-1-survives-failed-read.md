# A script that is process 1 survived its worker's failed read

Found by a model tester. The script printed a wrong total and exited with 0, or its pool hung.

**Cause.** Linux drops a SIGKILL that process 1 gets from its own namespace. The worker then exited.

**Fix.** The worker sets the script's `RLIMIT_CPU` to 0, whose SIGKILL comes from the kernel, and sends SIGINT until a clock tick finds the script running. It never exits by itself.
Refusing the open was rejected: `docker run IMAGE python analysis.py` is ordinary work, and a refusal could not end the script either.

**What remains.** A script that ignores SIGINT and uses no CPU waits, with the chunk named. It gets no value.

**Test.** `tests/libraries/test_unreported_failures.py::test_script_that_is_process_1_is_ended`.
