# F650: a task could not refer to another task's committed file

**Found by** the reviewer of the check of references, which caused it.

**Cause.** A task's references were compared with a version that had only its own files.

**Fix.** If the task has read its own study, that version's files count, as for `save --into`.

**Test.** `tests/libraries/test_saved_references.py::test_task_may_refer_to_a_file_of_the_study_that_it_has_read`.

Any tester, reviewer or developer that this file credits was a model.
