# dask reused the results of another version

**Found by.** The tester of the handles' fixes.

**Symptom.** A script of version 2 got the values that another client of its scheduler had persisted from version 1, with status
0.

**Cause.** xarray derives its keys from a URL's text. The scheduler used to open the version while it unpickled a graph, and so
refused a second one. The fix of F78 removed that by accident.

**Fix.** xarray's keys include the manifest digest, through a wrapper of its private `_get_mtime`: dask has no hook for the token
of a string. For any other library, and for a URL as text, the scheduler compares the pins in a graph's annotation (K11) with those
of each task whose key it would reuse, and refuses if a version differs. It sends the error only to the second client. That also refuses
a shared key whose task reads no dataset. This replaced a check that searched the call stack while a file system was unpickled, and
refused graphs without a shared key too. Adding the pins to every token was rejected: the scheduler computes tokens as well.

**Test.** `test_travelling_pins.py`: `test_dask_keys_of_xarray_differ_between_versions` and
`test_dask_scheduler_shares_no_key_between_versions`; `test_dask_clients.py::test_scheduler_reuses_no_result_of_another_version`.

**Open.** A client that has not opened the dataset has no pin to compare, and one that never imports `pinch` runs no code that could send
the launcher's. Only `DASK_*` variables could make it, and they would change the environment of every analysis and replace its own dask
settings. Expected failure: `test_dask_clients.py::test_client_that_never_imports_pinch_gets_no_result_of_another_version`.
