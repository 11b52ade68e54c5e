# `{data}` was absent outside the run

Found by the user tester. A dask cluster that was started before the run found no chunk files, and Zarr summed fill values:
0.0, with status 0.

**Cause.** The mount existed only in the run's mount namespace.

**Fix.** The default mount is visible, at a path that names the version. A namespace remains only where that mount fails, as
for a user ID without a passwd entry. There the path is, from outside, a symlink through `/proc/SERVER/root`, which the
user's other processes can follow. A worker that is itself under another run used to get `EACCES`, which Zarr can take for an
absent chunk. Its reads are now served, and its own run fails as before.

**Test.** `tests/integration/test_default_paths.py::test_path_names_one_version_for_every_process`.

**Cost.** A concurrent run of the same version gets a temporary path, and fails with 69 if it follows a stored path into the
first run's mount. A standing worker that has read a mount keeps it, and its server, in the background until it exits. A job
that is killed whole leaves a dead mount until the user's next run.

**Rejected.** A namespace for the concurrent run, with the same path: its outside workers would read the first run's mount,
which can vanish. **Remaining.** A process in a sibling user namespace cannot follow the symlink.

Any tester, reviewer or developer that this file credits was a model.
