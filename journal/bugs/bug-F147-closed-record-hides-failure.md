# Closing all descriptors hid a worker's failure

**Found by.** The tester of the handles' fixes.

**Symptom.** `os.closerange` and `os._exit(0)` gave status 0 after a worker had failed.

**Cause.** The failure was only in a memory file of the main process, which ended with its descriptor.

**Fix.** A failure also sets a marker in the main process's soft `RLIMIT_RSS`, which Linux does not enforce. The exit handler,
`os._exit` and `os.exec*` check it. The marker holds the exit status. A refusal at admission can be withdrawn, and at first set no
marker. Now a withdrawal clears the marker, and sets it again for each failure that is still open in the record.

**Test.** `test_unreported_failures.py::test_closing_all_descriptors_*`.

Any tester, reviewer or developer that this file credits was a model.
