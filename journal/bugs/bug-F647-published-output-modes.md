# F647: a published output directory had other modes than its run

**Found by** the reviewer of F550's fix.

**Cause.** Only saves and mounts applied the state's modes.

**Fix.** A publish applies them to the entries in an output directory.

**Test.** `tests/integration/test_save_metadata.py::test_published_output_directory_has_the_modes_of_its_run`.

Any tester, reviewer or developer that this file credits was a model.
