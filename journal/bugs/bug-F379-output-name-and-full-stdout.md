# `save` missed a directory whose name is not UTF-8, and a full standard output gave a traceback

**Found.** By the clients tester.

**Cause.** A report has an escape for each such byte, which the save took literally. No command handled `ENOSPC` from its own output.

**Fix.** The save decodes the escapes. A full disk or quota that nothing else handles is reported in one line, with status 1.

**Test.** `tests/integration/test_save_outputs.py`: `test_output_directory_whose_name_is_not_utf_8_is_saved`. `tests/integration/test_versions.py`:
`test_full_standard_output_is_reported_without_a_traceback`.

Any tester, reviewer or developer that this file credits was a model.
