# A directory's time reverted in the next run

Found by the mount and user testers. make kept a stale result.

**Cause.** The state had no record of the mtime of a directory of the version.

**Fix.** It has `directory_times`. That is a field of its own, since `save` refuses changes with a `source`. New files and
directories get on disk the exact time that the mount showed.

**Test.** `tests/integration/test_output_integrity.py::test_times_and_modes_continue_in_the_next_run` and
`test_time_of_a_directory_alone_is_kept`.

Any tester, reviewer or developer that this file credits was a model.
