# F210: `du` over an ended run's mount fails concurrent runs

**Found by** the tester of the mount's fixes. Rank 3, open, and a regression of F193's fix, which prevents a wrong answer.

**Cause.** Any open of a file or directory there by a process outside a run may be a standing worker's, on behalf of a concurrent run. Those runs exit with 69.

**Fix to try.** Count only what the ended run has changed, or only processes that read the mount while that run lasted. None has been attempted.

**Test.** `faults/test_scripts.py`, `du_fails_concurrent_runs`, expected to fail.
