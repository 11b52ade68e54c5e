# F360: a background reader got `EIO` from a file that was changed and then deleted

**Found by** the tester of the clients, with a differential fuzzer for late writes. Also at 820a07a.

**Cause.** A read-only handle of an unchanged file is not counted, so the run's end closed the only descriptor of its deleted patch.

**Fix.** A deleted file of the version keeps its descriptor until the kernel forgets it.

**Test.** `tests/integration/test_late_writes.py::test_background_process_reads_an_open_file_that_was_changed_and_deleted`.

Any tester, reviewer or developer that this file credits was a model.
