# F307: a standing reader missed files while the next run took over the version's path

**Found by** the tester of the mount's fixes. Over 15 later runs, `os.walk` missed files 15 to 21 times, and nothing reported it. A regression of F194's fix.

**Cause.** Between the two mounts, the top-level names were symlinks, which a tree walk skips.

**Fix.** The takeover is removed. A mount with readers stays, and the next run gets a temporary path.

**Test.** `tests/integration/test_concurrent_runs.py::test_later_run_leaves_a_standing_reader_its_mount`.

**Cost.** [F194](bug-F194-standing-worker-keeps-mounts.md) is open again.

Any tester, reviewer or developer that this file credits was a model.
