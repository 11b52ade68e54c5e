# K4: a survivor whose database was ahead of its log left replicas that disagreed

**Found by** the release review, and reproduced by the operator tester.

**Symptom.** After a restore from a disk that had lost the end of its log, the survivor had a tag and a placement, and the other two had neither.

**Cause.** etcd skips entries up to the index in its database. The survivor therefore skipped new entries, and the learners, which replayed its
log, lacked the lost ones.

**Fix.** The recovery reads that index from the database file (`store/database.py`; no etcd API returns it). If it exceeds the log's end, empty
entries fill the gap, and 6,000 more make etcd compact its log, so that learners receive the database. A learner that differs all the same is
refused by the comparison of [F2](bug-F2-damaged-database-wins.md).

**Test.** `test_survivor_whose_database_is_ahead_of_its_log_gives_its_records_to_the_others` in `tests/faults/test_store_comparison.py`.

Any tester, reviewer or developer that this file credits was a model.
