# The advised publish from a mount removed a later append

**Found.** By the user tester. `save` refused a patched file and advised publishing the whole tree from a mount, which had to
be of the run's old version.

**Cause.** A publish without `--base` replaces the latest version, and did not know that its source was an earlier one.

**Fix.** The mount table names each mount's version. A publish from one is refused if it would change a path that a later
version has changed, unless `--allow-removal` is passed. The advice is now to add a copy of the one file with `--base`.

**Test.** `tests/integration/test_save.py`: `test_publish_from_a_mount_does_not_undo_a_later_version`.

Any tester, reviewer or developer that this file credits was a model.
