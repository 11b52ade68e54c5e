# N12: a command in its own process group hung on the terminal

- **Found by:** a model tester.
- **How it showed:** `pinch run -- timeout ... PROMPT` never read its answer, and a command that stopped itself did not return the prompt.
- **Cause:** the shell's job is the launcher. A command that calls `setpgid` leaves that job, and the shell does not see its stops.
- **Fix:** if the launcher leads a job, the supervisor gives the terminal to the command's group once a member has stopped for it. It stops the launcher when the command stops, and continues each with the other. At first it also continued the job's own group, and a launcher whose command had a stop pending. Under load, each cancelled the next Ctrl-Z. Moving the terminal at the start was not built: it would take it from a pager in every run. A study's task keeps the terminal, since Ctrl-C decides its outcome.
- **Cost:** under a terminal, the supervisor wakes up 5 times a second.
- **Test:** `tests/integration/test_launcher_transparency.py::test_command_in_its_own_process_group_reads_the_terminal`, and `test_stopped_command_returns_the_prompt_and_continues`
