# A worker's failure was lost at `os._exit`

**Found by.** A documented limit. The handles tester reproduced it.

**Symptom.** A pool's worker swallowed an unavailable chunk, the main process ended with `os._exit(0)`, and the status was 0.

**Cause.** Only the exit handler read the workers' failures, and no other process can install the seccomp filter in the main one.

**Fix.** `import pinch` wraps `os._exit`, `os.execv` and `os.execve`, which install the filter if the record has a failure. A watching
thread would make every `fork` warn. Two cases remain: an exit from native code or through a reference taken before the import, and a
task worker without a socket. The second makes the same system calls as a script that writes its own result, so only exiting at every
failure would cover it, and no script could then catch one.

**Test.** `test_unreported_failures.py::test_bypassing_the_exit_handler_hides_no_other_failure`.

**Expected failure.** A worker that takes tasks through pipes:
`tests/faults/test_known_issues.py::test_task_worker_without_a_socket_returns_no_result_after_a_failure`.
