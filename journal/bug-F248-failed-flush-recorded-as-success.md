# A script whose last flush failed was recorded as succeeded

**Found by.** The tester of the operator's tools.

**Symptom.** Standard output was a file on a full disk, and Python exited with 120. `pinch runs` said `succeeded`, and `pinch save`
published the truncated file.

**Cause.** The exit handler records the status before Python flushes the standard streams.

**Fix.** The handler flushes them first, and records 120 if that fails. It leaves a stream that repeats the error, so that Python reports
it and finalizes as usual.

**Cost.** A run lasts until a full pipe on standard output has taken the last buffer.

**Test.** `test_script_finalization.py`.

**Open.** A crash in a finalizer follows the record, and no Python code runs after it. Only the parent process gets the status. Recording
`unknown` for every script would make `save` refuse them all. Expected failure: `test_crash_in_a_finalizer_fails_the_run`.
