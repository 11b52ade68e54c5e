# F493: a slow read of its receipt failed a commit

**Found by** CI at a load average of about 115: `test_store_contract.py` got "etcd kv/range: no response in 2.0 s". The failed test's remaining writes then failed the later tests of its module.

**Cause.** To confirm a transaction (F354), a replica reads its own receipt. That read had the gateway's default timeout of 2 s and was not repeated, so an applied commit was reported as unavailable before its own limit.

**Fix.** That read has a longer timeout than the commit, whose limit therefore applies.

**Test.** `tests/unit/test_store_contract.py::test_commit_outlasts_a_slow_read_of_its_receipt`.

Any tester, reviewer or developer that this file credits was a model.
