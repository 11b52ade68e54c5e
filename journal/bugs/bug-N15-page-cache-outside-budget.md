# N15: reads stayed in the page cache, outside the budget

**Found by** a model's audit of the journal.

**Symptom.** That held for a file that was open for writing, and for every read on a kernel without direct I/O.

**Cause.** Only the server's own readahead was counted.

**Fix.** Writable handles of a version's file now have direct I/O (F566). A buffered mount adds each answered READ to the page budget, whose sweep drops it. A scan of 300 MiB then kept 15 MiB instead of 300. A handle that is opened during a push reads through fault windows, which that budget counts; that case was not measured.

**Cost.** On a buffered mount, the server opens each file that is read. In two runs each at a load of 110, 1,500 small files took 1.6 to 1.7 s against 0.8 to 1.7, and 1,500 mapped windows 1.0 to 1.1 s against 0.7 to 0.8. Pages that are read again may need another request.

**Test.** `integration/test_scans.py::test_page_cache_is_within_the_budget_just_after_a_read[buffered]`. The case `writable` of `test_pages_of_a_read_file_do_not_stay` also passed before.
