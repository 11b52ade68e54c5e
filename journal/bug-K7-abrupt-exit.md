# A worker's failure was lost at `os._exit`

**Found by.** A documented limit. The handles tester reproduced it.

**Symptom.** A pool's worker swallowed an unavailable chunk, the main process ended with `os._exit(0)`, and the status was 0.

**Cause.** Only the exit handler read the workers' failures, and no other process can install the seccomp filter in the main one.

**Fix.** `import pinch` wraps `os._exit`, `os.execv` and `os.execve`, which exit with the failure's status if the record has one. At first
they only installed the filter, which gave 159 where 69 is promised. For an exit from native code, or through a reference taken before the
import, the worker sends the main process a real-time signal before it raises, and the handler installs the filter. A watching thread
would make every `fork` warn.

**Cost.** After a worker's failure, programs that the main process starts inherit the filter, as they do after its own.

**Test.** `test_unreported_failures.py`: `test_bypassing_the_exit_handler_*` and `test_native_exit_hides_no_failure`.

**Open.** The handler needs the main thread to have imported `pinch`, and to execute Python before the exit. A refusal at admission sends no
signal, since it can be withdrawn and the filter cannot.

A task worker without a socket makes the same system calls as a script that writes its own result. Tried: exiting at a failure if the
parent holds the pipes of both standard input and output. The expected failure then passed, but a script that another program drives
through `Popen` exited without running its `except` and `finally` clauses. That is the commoner case, so the change was dropped.

**Expected failure.** A worker that takes tasks through pipes:
`tests/faults/test_known_issues.py::test_task_worker_without_a_socket_returns_no_result_after_a_failure`.
