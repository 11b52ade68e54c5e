# F349: a nested run's server kept its log open in the outer mount

**Found by** the tester of the clients. A step ran `pinch run raw ... 2> {data}/step.log` while another job started on `raw`. The outer run exited with 74.

**Cause.** The nested server stayed for that job with its standard error, which counted as a background writer.

**Fix.** A server or guard in the background closes a standard error that is in a mount, as it does a pipe.

**Test.** `tests/integration/test_concurrent_runs.py::test_nested_run_s_remaining_server_keeps_no_log_open_in_the_outer_mount`.

**Cost.** Its later notices are not in that log.

Any tester, reviewer or developer that this file credits was a model.
