# F551: a repeated save into a shared array added a version

**Found by** the tester who checked the clients' record.

**Cause.** It wrote its own mtime over another task's equal `zarr.json`.

**Fix.** A save changes nothing if the latest version has its writer, and each saved path is either as it would write it, or an equal file that was saved after the run's version.

**Test.** `tests/integration/test_save_metadata.py::test_tasks_that_share_an_array_never_lower_its_time_and_repeat_no_version`.

Any tester, reviewer or developer that this file credits was a model.
