# F573: a scan in a renamed directory stayed in the page cache

**Found by** a model tester.

**Symptom.** 200 MiB were cached under a budget of 48.

**Cause.** The server opened the file by its path in the version, so it could neither read ahead nor drop pages.

**Fix.** The path follows renamed ancestors, and the inode is compared after the open.

**Cost.** One `fstat` for each file that is read ahead.

**Test.** `integration/test_scans.py::test_pages_of_a_read_file_do_not_stay`.
