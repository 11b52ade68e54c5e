# F607: root's analysis found no files after a change of user

- **Found by:** a model tester.
- **How it showed:** after `setpriv` or `gosu`, a glob under `{data}` was empty, with status 0.
- **Cause:** the tmpfs above the private mount had mode 0700.
- **Fix:** it has mode 0711, and root's private mount admits every ID. Only the run's processes see either.
- **Cost:** such a process can also write under `{data}`.
- **Test:** `tests/integration/test_default_paths.py::test_only_the_run_s_own_process_reads_the_default_path_as_another_user`
