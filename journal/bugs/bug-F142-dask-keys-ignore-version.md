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

A client without a pin for the dataset had nothing to compare, and got the result. Now a worker records in a task's metadata each name or tag that the
task resolves, and all of its client's if the task starts a process. The scheduler refuses to reuse that task for another run that lacks the pin, also
one that never imports `pinch`. For an unfinished task, all pins of its client count. A dependency is not checked in this way, so a collection
that was published on the scheduler stays usable.

**Cost.** Two programs that submit the same task at once are refused if the first has opened a dataset that the second has not.

**Test.** `test_dask_clients.py`: `test_client_that_never_imports_pinch_gets_no_result_of_another_version` and
`test_client_without_a_pin_shares_only_results_that_resolved_no_name`. F205 has what remains for a client without `pinch`.

Any tester, reviewer or developer that this file credits was a model.
