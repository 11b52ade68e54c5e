# A temporary file dropped an earlier run's directory times

Found by the runs tester. It was a lead: after `touch -d` on a directory of the version, a run that created and deleted one
file removed the whole state.

**Cause.** Only a time that the same mount had set counted as a difference from the version.

**Fix.** A restored time that the mount has not replaced counts too.

**Test.** `tests/integration/test_output_integrity.py::test_temporary_file_keeps_an_earlier_directory_time`.

Any tester, reviewer or developer that this file credits was a model.
