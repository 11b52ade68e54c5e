# `save --exclude` deleted files of the dataset

**Found.** By the mount, core, transfer and user testers. An excluded file that the run had rewritten was removed. So was a
renamed one under `--exclude .pinch-overlay`, which the error advised, and a rewritten file in `.git`. A `chmod` was dropped.

**Cause.** A rewrite is recorded as a removal, and the scan that adds the new content was filtered separately.

**Fix.** The removals pass the same filter. A rename is refused whatever is excluded, and so is the replacement of a
directory in which the dataset has a skipped file. The error advises excluding the path itself.

**Test.** `tests/integration/test_save.py`: `test_exclusion_removes_nothing_from_the_dataset`.

Any tester, reviewer or developer that this file credits was a model.
