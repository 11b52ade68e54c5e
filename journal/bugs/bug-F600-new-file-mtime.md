# F600: a new file was older than an earlier write

**Found by** a model tester.

**Symptom.** After `echo 1 > a.csv; : > a.done`, `make` took the marker for outdated.

**Cause.** New entries had the file system's coarse clock, and writes the precise one.

**Fix.** Both use the precise one. A symlink keeps the file system's time in later mounts.

**Cost.** None.

**Test.** `integration/test_page_coherence.py::test_new_entry_is_not_older_than_an_earlier_write`.
