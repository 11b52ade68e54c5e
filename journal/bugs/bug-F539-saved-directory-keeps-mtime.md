# F539: a saved directory kept its old mtime

**Found by** the tester of studies. After a save of a recreated Zarr array, `make` kept the outdated value.

**Cause.** A directory got a new time only if it gained or lost a name, in saves and in commits.

**Fix.** A saved or committed directory gets the time that the run left. So do the parents of saved paths, unless another save has changed them since the run's version: then their time only increases. Writing the run's record no longer changes the time of `{results}`. A save that changes only a directory's time creates a version.

**Cost.** One more lookup of the saved paths in the base and in the run's version.

**Test.** `tests/integration/test_save_metadata.py::test_successive_saves_have_the_times_and_modes_of_a_local_copy`.

Any tester, reviewer or developer that this file credits was a model.
