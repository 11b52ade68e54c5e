# A script whose main process never imported `pinch` had no summary

**Found by.** The handles tester, as a lead.

**Symptom.** If only a pool's workers opened a dataset, no summary line was printed, and the run entered no history.

**Cause.** Both were the work of the main process's exit handler.

**Fix.** A worker that starts the agent of such a script tells it the command and the history's directory. The agent prints the line and
records the run, with the status `unknown`, once the main process has exited. So the line can follow the shell's prompt.

**Test.** `test_process_tree.py::test_summary_is_printed_if_only_a_worker_imports_pinch`.

Any tester, reviewer or developer that this file credits was a model.
