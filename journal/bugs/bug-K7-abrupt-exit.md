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

**After an import in a thread.** A review found status 0 if a thread had imported `pinch` first, since only the main thread can set a handler. The import now
schedules that with `Py_AddPendingCall`. The call also installs the filter if a worker has failed meanwhile, but not for a refusal.
`test_native_exit_hides_no_failure_after_an_import_in_a_thread` fails without it. Such an import loads `ctypes`.

**Open.** The handler needs the main thread to execute Python between the failure and the exit. A refusal at admission sends no
signal, since it can be withdrawn and the filter cannot.

A task worker without a socket also keeps its status 0.

## Attempts

| Case | What was built | What broke |
| --- | --- | --- |
| A worker that takes tasks through pipes | Exit at a failure if the parent holds the pipes of both standard input and output | The expected failure passed, but a script that another program drives through `Popen` exited without running its `except` and `finally` clauses, which is commoner |
| A refusal, then an exit from native code | Install the seccomp filter at a refusal too | `test_refusal_is_no_failure_once_other_options_are_admitted` died of `SIGSYS`, since a filter cannot be removed |
| The same | `__cxa_atexit(raise, SIGNAL)` at the refusal, and `SIG_IGN` at its withdrawal | It covered `exit` but not `_exit`. A script that forked between the refusal and the admitted open saw its child's `sys.exit(0)` end by that signal |

## Proof

A worker without a socket makes the same system calls as a script that reads its input and prints its own result, so no rule can end one and
spare the other. Only a seccomp filter or the parent can change the status of a native `_exit`. The filter is permanent, a refusal is not, and the
parent runs no code of Pinch. No fix is left to try.

**Expected failures.** `tests/faults/test_known_issues.py::test_task_worker_without_a_socket_returns_no_result_after_a_failure`, and
`test_unreported_failures.py::test_native_exit_hides_no_refusal`.

Any tester, reviewer or developer that this file credits was a model.
