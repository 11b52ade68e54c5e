# A refused command outside the run failed the script that started it

**Found by.** The tester of the handles' fixes.

**Symptom.** A child that was started with `env -u PINCH_AGENT -u PINCH_VERSION` was refused, and its parent exited with 75.

**Cause.** The child recorded its failure for the inherited `PINCH_MAIN_PID`.

**Fix.** That variable counts only beside `PINCH_AGENT`, for handles and for commands.

**Test.** `test_unreported_failures.py::test_refusal_of_a_command_outside_the_run_does_not_fail_the_script`.

Any tester, reviewer or developer that this file credits was a model.
