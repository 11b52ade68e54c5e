# `os._exit` in a finalizer raised `ImportError`

**Found by.** The developer, in the test of F248.

**Symptom.** A finalizer that had opened a file called `os._exit(3)`, and the script exited with 0.

**Cause.** The file had the descriptor number of the closed failure record, so the wrapper of `os._exit` imported the code that reports
failures, during finalization.

**Fix.** The wrapper does nothing once the exit handler has run.

**Cost.** None measured.

**Test.** `test_script_finalization.py::test_crash_after_the_exit_handlers_is_not_recorded_as_a_success`.

Any tester, reviewer or developer that this file credits was a model.
