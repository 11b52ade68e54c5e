# A publisher that was cut off after its commit blocked `gc`

**Found.** As a tester's untried lead, which a test confirmed. The command succeeded, so nobody would run it again.

**Cause.** A separate last request ended the registration, and its failure was ignored.

**Fix.** The commit names its registration, and its transaction moves that to the evicted ones. These do not exclude `gc`, and
still let a rerun recognize its version.

**Test.** `tests/faults/test_late_requests.py::test_publisher_that_is_cut_off_after_its_commit_does_not_block_collection`.

**A publish that commits nothing** now moves its registration in the same way, with a request that must succeed before the command does. So status 0
means that `gc` is not blocked, and after any other status the rerun ends the registration. It costs one write. Its test is
`test_unchanged_publish_that_is_cut_off_at_its_end_does_not_block_collection` in the same file.

**Open:** a run that reaches no replica from its end onwards.

## Proof

The replicas then receive the same messages as from a run that was suspended at that
moment, whose version `delete` must refuse, so no rule of theirs can release it. Only the worker knows, and it cannot say so:

| Option | Why it is no fix |
|---|---|
| The run waits for a replica before it exits | A running job needs no replica, and a finished one would hang for the length of an outage. |
| The run fails, as a publish does | It would discard a right result for the same reason. |
| The run tells a storage node, which tells the replicas later | It covers only an outage of the replicas: a worker that is cut off reaches no storage node either. It was not built. |
| A background process or a later run repeats the request | A rented worker and its processes end with the job. |

It errs on the safe side, and `--force` overrides it.

**Expected failure.** `tests/faults/test_known_issues.py::test_run_that_is_cut_off_at_its_end_does_not_block_deletion`.

Any tester, reviewer or developer that this file credits was a model.
