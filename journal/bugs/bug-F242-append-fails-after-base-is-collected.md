# An append with `--overwrite` failed if its first base was collected

**Found.** By the core tester. During the upload, another append followed, and the first base was deleted and collected with `--force`. The
append exited with 69 for a lost manifest page.

**Cause.** Conflicts are found by comparing the first base with the latest version.

**Fix.** Without the first base, additions proceed. A path that the append would replace or remove is a conflict, with status 2 and the cause.

**Test.** `tests/integration/test_append.py`: `test_overwrite_continues_after_its_first_base_is_collected`.

**Cost and limits.** Such a replacement needs a second run of the command. A save with deletions still fails with 69 if the run's own version
is collected meanwhile.

Any tester, reviewer or developer that this file credits was a model.
