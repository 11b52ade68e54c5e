# `save` resolved a run's symlinks on the host

**Found.** By the user and mount testers. A link to a `--with` dataset was saved with the content of a local directory of
that name.

**Cause.** A link that leaves the source is published as its target, which was looked up from the output directory and not
from the mount.

**Fix.** In an output directory, `save` refuses a link that would not be stored with its own text.

**Test.** `tests/integration/test_save.py`: `test_symlink_is_not_resolved_outside_the_output_directory`.

Any tester, reviewer or developer that this file credits was a model.
