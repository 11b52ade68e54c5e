# F211: a background pipeline that wrote elsewhere failed a complete run

**Found by** the tester of the mount's fixes. Rank 3, and a regression of F190's fix.

**Cause.** A consumer of a pipe that was still computing after 10 s might have been about to write under `{data}`, so the run exited with 74.

**Fix.** Such a write now succeeds ([F55](bug-F55-background-writer-cut-off.md)), so the run keeps its status. Until the consumer exits, the
server keeps the output directory's lock: `save` and the next run refuse it instead of taking an incomplete output.

**Rejected.** Waiting for the consumer without a timeout: `echo x | server &` would never end.

**Test.** `faults/test_scripts.py` (`busy_pipe_consumer_rejects_results`) and
`integration/test_late_writes.py::test_pipe_consumer_that_is_still_computing_keeps_the_output_directory`. The script's consumer is near the
threshold of 50 ms of CPU on a busy machine. Its status no longer depends on that threshold.

**Cost.** The run still waits 10 s for such a consumer.

Any tester, reviewer or developer that this file credits was a model.
