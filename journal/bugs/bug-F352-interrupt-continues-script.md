# F352: Ctrl-C did not stop a shell script that called `pinch run`

**Found by** the tester of the clients. A loop over subjects went on after Ctrl-C, merged the truncated result, and exited with 0. Also at 820a07a.

**Cause.** The launcher exited with 130. A shell ends its script only if the child has died by SIGINT.

**Fix.** With status 130, the launcher ends by SIGINT if its parent is a shell, which still reports 130. Other parents get the documented status.

**Test.** `tests/integration/test_launcher_transparency.py::test_interrupt_ends_the_shell_script_that_has_started_the_run`.

**Cost.** A script also stops if the analysis answers Ctrl-C by exiting with 130. It still continues if a program such as `timeout` is between it and the launcher.

## A stalled run, and other commands

**Found by** the tester of the mount's fixes. The script continued after Ctrl-C in a stalled run (status 69) and in `pinch cat` (status 1).

**Fix.** Under a shell, the launcher also ends by SIGINT if a terminal's SIGINT has ended the analysis. Other commands do so after "Aborted!".

**Test.** `test_terminal_interrupt_of_a_stalled_run_ends_the_shell_script` and `test_interrupt_of_another_command_ends_the_shell_script`, in the same file.

**Cost.** The shell then shows 130 instead of 69 or 1. Standard error, the report and the history still have the run's failure.

Any tester, reviewer or developer that this file credits was a model.
