# F277: a new run failed on the reads of an earlier run's reader

**Found by** the tester of the mount's fixes. A notebook's reads passed an unrelated run's `--max-fetch`: the run exited with 69, and the notebook got `EIO`.
A regression of F194's fix.

**Cause.** That run had taken over the version's path, with its readers.

**Fix.** The takeover is removed ([F307](bug-F307-takeover-hides-files.md)).

**Test.** `tests/integration/test_concurrent_runs.py::test_later_run_leaves_a_standing_reader_its_mount`.

**Cost.** [F194](bug-F194-standing-worker-keeps-mounts.md) is open again.

Any tester, reviewer or developer that this file credits was a model.
