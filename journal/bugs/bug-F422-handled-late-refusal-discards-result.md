# F422: a background process that handled a refused open lost its result

**Found by** the tester of the runs' last fixes. After the run's end, it caught `AdmissionError` and opened with a smaller budget. The next mount moved its result aside. A regression of the announcement of refused late opens.

**Cause.** The mount server was told of the refusal, but not of its withdrawal.

**Fix.** The announcement of a refusal has its key, and the successful open withdraws that key. Other processes' refusals and all failed reads remain.

**Test.** `tests/integration/test_late_writes.py::test_late_write_follows_a_handled_refusal`.

**Limits.** Until the second open, the refusal counts: a new write gets `EROFS`, and late writes whose idle period ends in that interval are moved aside.

Any tester, reviewer or developer that this file credits was a model.
