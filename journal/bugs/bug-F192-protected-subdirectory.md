# A write-protected subdirectory of the output failed later runs

Found by the runs tester. After `chmod -R a-w output/sub-01`, every run that wrote exited with 74.

**Cause.** The snapshot had the directory's mode, so it could not be emptied. A rollback could not move such a directory
either.

**Fix.** The removal of a snapshot makes its directories writable. A rollback adds the permission for the rename only.

**Test.** `tests/integration/test_output_integrity.py::test_protected_subdirectory_fails_no_later_run`.

Any tester, reviewer or developer that this file credits was a model.
