# Whole-second timestamps hid a write during a publish

**Found.** By the operator tester. On ext4 with 128-byte inodes, a torn file was acknowledged.

**Cause.** The publish waited 20 ms for the newest ctime to become distinguishable.

**Fix.** It waits until 2.02 s have passed if that ctime has no fraction.

**Test.** `tests/integration/test_publish.py`: `test_reads_wait_until_a_whole_second_timestamp_has_passed`.

Any tester, reviewer or developer that this file credits was a model.
