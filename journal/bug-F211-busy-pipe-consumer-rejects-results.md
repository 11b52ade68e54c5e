# F211: a background pipeline that writes elsewhere fails a complete run

**Found by** the tester of the mount's fixes. Rank 3, open, and a regression of F190's fix, which prevents a silent loss.

**Cause.** A consumer of a pipe that is still computing after 10 s may be about to write under `{data}`, so the run exits with 74, and its output is moved aside.

**Fix to try.** Keep the output writable until such a consumer ends. None has been attempted.

**Test.** `faults/test_scripts.py`, `busy_pipe_consumer_rejects_results`, expected to fail.
