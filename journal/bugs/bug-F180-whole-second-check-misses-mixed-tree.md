# The wait for whole-second timestamps looked at one ctime

**Found.** By the transfers tester, retesting the earlier fixes. It was found in the code: a newer file with a fine ctime
cancelled the wait.

**Cause.** A tree may span file systems, but only its newest ctime was tested.

**Fix.** The scan keeps the newest whole-second ctime.

**Test.** `test_publish.py`: `test_reads_wait_until_a_whole_second_timestamp_has_passed`.

Any tester, reviewer or developer that this file credits was a model.
