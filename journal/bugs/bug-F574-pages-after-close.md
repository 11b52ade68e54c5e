# F574: pages stayed cached after the last close

**Found by** a model tester.

**Symptom.** Those of `POSIX_FADV_WILLNEED` and of changed files did: 195 MiB under a budget of 48.

**Cause.** Only two of the ways to fill the page cache marked the file.

**Fix.** Every READ of the page cache does.

**Cost.** None.

**Test.** `integration/test_scans.py::test_pages_of_a_read_file_do_not_stay`.
