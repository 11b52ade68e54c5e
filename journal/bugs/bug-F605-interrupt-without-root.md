# F605: without root, Ctrl-C did not end the script around a run

- **Found by:** a model tester.
- **How it showed:** bash went on with the next subject, and published an incomplete table.
- **Cause:** the launcher read its parent's program from inside its user namespace, which hides it.
- **Fix:** it reads that first. The namespace also hides the agent's I/O counters from the hang detector, for which the timer of [F90](bug-F90-process-limits.md) stands in.
- **Cost:** None measured.
- **Test:** `tests/integration/test_launcher_transparency.py::test_interrupt_ends_the_shell_script_of_a_user`
