# F530: a lost chunk of the command gave 127

- **Found by:** a model tester.
- **How it showed:** the report said `refused`, and named no chunk.
- **Cause:** the failed `exec` was raised before the agent was asked.
- **Fix:** it is raised only if no read has failed.
- **Cost:** None measured.
- **Test:** `tests/integration/test_failure_propagation.py::test_command_whose_own_chunk_is_unreadable_gives_69`
