# F490: `save --overwrite` removes a copy that another task has saved with the same content and mtime

**Found by** the tester of the last fixes. Two tasks each copy one file with `cp -p`, and save. A later run of the first deletes it, and that task's `save --overwrite` removes it from the new version.
A save without the option refuses and names the file. Earlier versions keep it, and another save of the second task restores it. It is a regression from F444's fix, which stays: F444 silently kept stale chunks.

**Cause.** The second task's save leaves the entry unchanged, so `find_own_files` sees only the first task's write.

**Test.** The expected failure is `tests/integration/test_save_shared_results.py::test_copy_that_two_tasks_have_saved_with_the_same_mtime_is_kept`.

## Proof

The versions and the first task's directory are the same whether or not the second task had that file, and in the second case the file must go. No rule that reads them can be right in both.
A fix needs a new stored format, in which a version lists the files of its save. That was not built.

Any tester, reviewer or developer that this file credits was a model.
