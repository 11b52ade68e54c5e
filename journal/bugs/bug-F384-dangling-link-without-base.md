# `save` published a dangling symlink to a dataset without versions

**Found.** By the tester of the transfers' last fixes. It was a regression from F347.

**Cause.** Targets were checked for each base, and there was none.

**Fix.** Without a base, such a symlink is refused before the commit.

**Test.** `tests/integration/test_save_outputs.py`: `test_symlink_to_the_version_is_refused_without_a_base`.

Any tester, reviewer or developer that this file credits was a model.
