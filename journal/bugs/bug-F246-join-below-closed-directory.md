# F246: `node join` installed a node below a directory that its user could not enter

**Found by** the operator tester.

**Symptom.** The operator had created the disk's directory under umask 077. `join` succeeded, and the node could not start.

**Cause.** F23's fix sets the mode only of the directories that `join` creates.

**Fix.** Before it changes anything, `join` tests each existing directory above the data directory as the node's user, and names one that is closed.

**Test.** `test_join_refuses_a_directory_that_the_user_cannot_enter` in `tests/integration/test_operator_files.py`.

Any tester, reviewer or developer that this file credits was a model.
