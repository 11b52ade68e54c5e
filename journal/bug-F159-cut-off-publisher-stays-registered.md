# A publisher that was cut off after its commit blocked `gc`

**Found.** As a tester's untried lead, which a test confirmed. The command succeeded, so nobody would run it again.

**Cause.** A separate last request ended the registration, and its failure was ignored.

**Fix.** The commit names its registration, and its transaction moves that to the evicted ones. These do not exclude `gc`, and
still let a rerun recognize its version.

**Test.** `tests/faults/test_late_requests.py::test_publisher_that_is_cut_off_after_its_commit_does_not_block_collection`.

**Open.** A publish that commits nothing, and a run, still stay registered if their last request is lost. That errs on the safe
side, and `--force` overrides it.

**Expected failure.** `tests/faults/test_known_issues.py::test_run_that_is_cut_off_at_its_end_does_not_block_deletion` and
`test_unchanged_publish_that_is_cut_off_at_its_end_does_not_block_collection`.
