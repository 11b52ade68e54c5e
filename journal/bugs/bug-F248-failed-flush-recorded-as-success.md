# A script whose last flush failed was recorded as succeeded

**Found by.** The tester of the operator's tools.

**Symptom.** Standard output was a file on a full disk, and Python exited with 120. `pinch runs` said `succeeded`, and `pinch save`
published the truncated file.

**Cause.** The exit handler records the status before Python flushes the standard streams.

**Fix.** The handler flushes them first, and records 120 if that fails. It leaves a stream that repeats the error, so that Python reports
it and finalizes as usual.

**Cost.** A run lasts until a full pipe on standard output has taken the last buffer.

**Test.** `test_script_finalization.py`.

A crash in a finalizer follows the record, and no Python code runs after it, so it still counted as a success. The script now creates an empty file
beside its report, and registers `on_exit(fputc, stream)`. The C library writes the real status there after all finalizers, handlers and destructors.
A success whose file stays empty is listed as `unknown`, which `save` refuses. musl has no `on_exit`, so there the report alone counts, as it does
for a copy of the report. Test: `test_crash_after_the_exit_handlers_is_not_recorded_as_a_success`.

Any tester, reviewer or developer that this file credits was a model.
