# F304: `node join` missed a closed directory behind a symlink

**Found** by reading F246's fix.

**Symptom.** `join` installed a node whose user could not reach its data directory.

**Cause.** Root followed each symlink, and the node's user tested only the directory at its end.

**Fix.** The node's user also follows each symlink in the path, including the data directory itself.

**Test.** `test_join_refuses_a_symlink_that_the_user_cannot_follow` in `tests/integration/test_operator_files.py`.

**Cost.** None.
