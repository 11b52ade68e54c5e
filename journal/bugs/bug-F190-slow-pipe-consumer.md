# A slow pipe consumer lost its result

Found by the runs tester. The consumer in `tee >(...)` computed for 12 s and then got `EROFS`. The run had waited for it, and
exited with 0.

**Cause.** The result of the wait ignored the consumers.

**Fix.** The consumer's late write succeeds. If its process tree has used 50 ms of CPU in the second half of the wait, the output directory stays
locked until it exits. The first fix failed the run instead, which caused [F211](bug-F211-busy-pipe-consumer-rejects-results.md).

**Test.** `tests/integration/test_late_writes.py::test_pipe_consumer_that_is_still_computing_keeps_the_output_directory`.

Any tester, reviewer or developer that this file credits was a model.
