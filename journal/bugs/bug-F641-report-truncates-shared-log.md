# F641: a task truncated the file behind `--report -`

- **Found by:** a model that reviewed the fix.
- **How it showed:** of six tasks that appended to one file, one or two reports remained. The fix of F521 had caused it, and no release had it.
- **Cause:** the launcher truncated the file to remove the space with which it tests it.
- **Fix:** the space stays. A file is emptied only for a corrected report, if it has nothing else.
- **Cost:** None measured.
- **Test:** `tests/integration/test_run_outcome.py::test_task_keeps_what_others_append_to_the_file_of_its_report`
