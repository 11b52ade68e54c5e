# A stored `{data}` path vanished during a concurrent run

Found by the runs tester. A run with a temporary path summed an HDF5 virtual dataset to 0 instead of 7,000, with status 0,
after the run that had the version's path had ended. It was a regression from the fix of F48.

**Cause.** Nothing kept the version's path for the second run.

**Fix.** A run that finds the path occupied takes a shared lock as its dependent. The server stays while that lock is held,
and takes it exclusively before it unmounts. A run that arrives after that waits, and gets the path. So an open or a listing
there always gives the documented status 69. In a namespace, the stored path is a symlink to the run's own mount.

**Test.** `tests/integration/test_default_paths.py::test_stored_path_outlasts_the_run_that_had_it`.

**Cost.** One server, with its registration, stays while runs of the version overlap without a gap, and they all get
temporary paths. The checker starts its cleanup timeout when the last dependent has ended. **Remaining.** If that server is
killed, the path is dead or absent for its dependents. **Rejected.** A bind mount in a namespace for every dependent:
removing the directory outside detaches it, and outside workers do not see it.
