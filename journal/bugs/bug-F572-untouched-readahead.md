# F572: untouched readahead used up the fetch limit

**Found by** a model tester.

**Symptom.** Scans of 44% of a version exited with 69 at the default limit.

**Cause.** Each scan's last window counted as read, without a bound.

**Fix.** Blocks that may be untouched make no read stall ([untouched-readahead.md](../untouched-readahead.md)). Pushes no longer have a limit of their own.

**Cost.** A run can read a quarter more than its limit. The agent's protocol number is now 7.

**Test.** `unit/test_block_set.py::test_untouched_readahead_stalls_no_read_and_the_excess_is_bounded`, and `integration/test_scans.py::test_untouched_ends_of_scans_do_not_use_up_the_limit`.
