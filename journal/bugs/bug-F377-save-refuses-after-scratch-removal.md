# `save` refused a replaced directory from which the user had removed a scratch file

**Found.** By the tester of the transfers' last fixes. It was a regression from F345.

**Cause.** A directory's later mtime counted as the removal of each file that the version had there and the output lacks.

**Fix.** That rule is removed. The run has deleted those files with their directory, so the saved directory equals the output's, and mixes nothing.

**Test.** `tests/integration/test_save_outputs.py`: `test_deletions_apply_after_the_user_has_removed_a_new_file`.

Any tester, reviewer or developer that this file credits was a model.
