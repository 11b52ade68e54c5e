# The launcher's umask changed stored modes

Found by the mount tester. The next run saw 700 and 600 for 775 and 664.

**Cause.** The server created entries under its own umask.

**Fix.** It adds the missing bits after creating an entry. Clearing its umask would have opened its state files and the
output directory's parents to others.

**Test.** `tests/integration/test_output_integrity.py::test_times_and_modes_continue_in_the_next_run`.

Any tester, reviewer or developer that this file credits was a model.
