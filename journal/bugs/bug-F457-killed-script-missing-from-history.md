# F457: a killed script or Jupyter kernel left no entry in `pinch runs`

**Found by** a tester's lead, which the mount's developer reproduced. Rank 3. A kernel's orderly shutdown or restart was recorded. `shutdown_kernel(now=True)`, a script's death by SIGTERM or
SIGKILL, and `os._exit` left nothing, although every run that ends must enter the history.

**Cause.** Only the script's exit handler wrote the entry. The agent did so only for a main process without that handler.

**Fix.** The agent also writes it, with the status `unknown`, and prints the summary, if the script has exited without finishing the run.

**Test.** `tests/libraries/test_killed_script_history.py`.

**Remaining.** A kill of the agent together with the script records nothing, as does a kill of `pinch run`.

In one run of the related tests, three tests that kill or interrupt a run hung for minutes. At that time, a tester's stalled run blocked every scan of `/proc` on the machine (F464).
The hang did not recur in five further runs of those tests.

Any tester, reviewer or developer that this file credits was a model.
