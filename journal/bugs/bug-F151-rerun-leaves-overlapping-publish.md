# A rerun did not end a killed publish that had overlapped another

**Found.** By the cluster tester, as a regression of [the fix for overlapping publishes](bug-F130-overlapping-publishes.md). `gc`
stayed refused after any number of reruns.

**Cause.** The second command took the second ID of the sequence, and a rerun always the first.

**Fix.** A registration lists the user's unfinished publishes. A publish that succeeds ends those that are in its sequence and
whose socket it can bind. It also prefers an ID with recorded commit attempts, so that it recognizes the killed command's version.

**Test.** `tests/faults/test_late_requests.py::test_rerun_completes_a_killed_publish_that_overlapped_another`.

**Cost.** An optional field in the registration, and up to 1,024 lookups in the local digest cache for each publish.

Any tester, reviewer or developer that this file credits was a model.
