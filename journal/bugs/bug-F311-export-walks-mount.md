# An export read other runs' mounts in its destination

**Found.** By the second tester of the transfers' fixes. A job exported to a directory that had another job's `--mount-path`, and exited with 69.
It was a regression from F291.

**Cause.** The search for records of deleted versions entered every directory that the version lacks.

**Fix.** It skips Pinch's mounts, which have no records. Other file systems are still searched, since an export may have written there.

**Test.** `tests/integration/test_export_versions.py`: `test_export_does_not_read_another_runs_mount_in_its_destination`.

**Cost and limits.** A mount that appears during the search is still entered.

Any tester, reviewer or developer that this file credits was a model.
