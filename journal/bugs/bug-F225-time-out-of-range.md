# A file of the year 1601 crashed a publish

**Found.** By the operator tester. The traceback named no path.

**Cause.** The nanoseconds did not fit a MessagePack integer.

**Fix.** A local file is refused by name. An imported one, whose time the user cannot set, gets the time 0, like one without any.

**Test.** `tests/integration/test_publish_tmpfs.py`: `test_time_that_a_manifest_cannot_hold_is_refused`. `test_import_sources.py`:
`test_time_before_the_range_of_a_manifest_is_imported_as_unknown`.

Any tester, reviewer or developer that this file credits was a model.
