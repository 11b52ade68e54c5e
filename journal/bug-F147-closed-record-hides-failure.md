# Closing all descriptors hid a worker's failure

**Found by.** The tester of the handles' fixes.

**Symptom.** `os.closerange` and `os._exit(0)` gave status 0 after a worker had failed.

**Cause.** The failure was only in a memory file of the main process, which ended with its descriptor.

**Fix.** A failure also sets a marker in the main process's soft `RLIMIT_RSS`, which Linux does not enforce. The exit handler,
`os._exit` and `os.exec*` check it. A refusal at admission can be withdrawn, and sets no marker.

**Test.** `test_unreported_failures.py::test_closing_all_descriptors_hides_no_failure_of_a_worker`.

**Expected failure.** A swallowed refusal still gives status 0 after `os.closerange`:
`tests/faults/test_known_issues.py::test_closing_all_descriptors_hides_no_refusal`.
