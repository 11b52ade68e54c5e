# N14: pages stayed cached after `munmap`

**Found by** a model's audit of the journal.

**Symptom.** They stayed, outside the budget, until the file was closed.

**Cause.** No request reports a `munmap` while the file has another user.

**Fix.** While a process has a mapped file open, the server keeps its own handle. Once the file has had no fault for a second, each check drops its unmapped pages. **The bug is not closed:** they stay for up to 2 s, and for as long as the file has faults. Dropping them sooner would take the readahead of an active reader too.

**Cost.** At most 2% of one thread's time, for an idle mapping.

**Test.** `integration/test_scans.py::test_pages_of_a_read_file_do_not_stay[unmapped]`.
