# A slow pipe consumer lost its result

Found by the runs tester. The consumer in `tee >(...)` computed for 12 s and then got `EROFS`. The run had waited for it, and
exited with 0.

**Cause.** The result of the wait ignored the consumers.

**Fix.** A consumer whose process tree has used 50 ms of CPU in the second half of the wait counts as a writer, so the status
is 74. An idle one does not, since `echo x | server &` looks the same.

**Test.** `tests/integration/test_output_integrity.py::test_pipe_consumer_that_is_still_computing_fails_the_run`.

**Cost.** A busy consumer that would write outside `{data}` fails the run too.
