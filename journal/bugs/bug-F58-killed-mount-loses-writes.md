# A killed `pinch mount` server lost synced writes

Found by the mount tester. A renamed file had no name, a truncated one had zeros, and after the rename of a directory no
mount could use the output directory.

**Cause.** The overlay changed the disk at once, and its record up to a second later.

**Fix.** Under `pinch mount`, unsaved renames are saved before any name changes on disk, and a patch's truncation is recorded
first. A rename that needs both a record and a step on disk saves both states, with the path whose absence selects the later
one. A restore recreates a missing directory, and ignores the records below a removed one.

**Test.** `tests/integration/test_output_integrity.py::test_killed_mount_leaves_a_state_that_existed`.

**Cost.** Under `pinch mount` only, each such step writes and syncs the whole state once or twice. A loop that renames a file
of the version and creates another does so for each file.

Any tester, reviewer or developer that this file credits was a model.
