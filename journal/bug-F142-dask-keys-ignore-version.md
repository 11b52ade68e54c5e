# dask reused the results of another version

**Found by.** The tester of the handles' fixes.

**Symptom.** A script of version 2 got the values that another client of its scheduler had persisted from version 1, with status
0.

**Cause.** xarray derives its keys from a URL's text. The scheduler used to open the version while it unpickled a graph, and so
refused a second one. The fix of F78 removed that by accident.

**Fix.** xarray's keys include the manifest digest, through a wrapper of its private `_get_mtime`: dask has no hook for the token
of a string. For any other library, a scheduler refuses a graph with a file system of another version for as long as it has tasks
of the first. That also refuses two runs that differ only in a dataset which their tasks do not read. A task that has only the
text of a URL, and a key made from it, is reused as it is for a local path.

**Test.** `test_travelling_pins.py`: `test_dask_keys_of_xarray_differ_between_versions` and
`test_dask_scheduler_shares_no_key_between_versions`.

**Expected failure.** The reuse of a task that has only a URL's text is open:
`tests/faults/test_known_issues.py::test_function_with_a_url_as_text_gets_no_result_of_another_version`.
