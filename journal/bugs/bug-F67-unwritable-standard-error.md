# An unwritable standard error changed the status

Found by the mount tester. The status was 1, the report empty, and the history had no entry.

**Cause.** Printing the summary, or an error, raised before those steps.

**Fix.** Both ignore a failed write.

**Test.** `tests/integration/test_launcher_transparency.py::test_unwritable_standard_error_changes_no_status`.

Any tester, reviewer or developer that this file credits was a model.
