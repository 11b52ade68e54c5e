# F258: a job failed with 69 while the script that had started it was ending

**Found by** the tester of the clients: 6 of 108 jobs of a script that exited with 0. The check of [F53](bug-F53-nested-run-accepts-outer-failure.md) had introduced it.

**Cause.** A closing agent answers every request with "the run has ended" until it exits. A job took that answer for a failure of the
enclosing run, both when it resolved its reference and in its final check.

**Fix.** The reply has a flag, `is_run_end`, which only the agent of the ended run sets, and which a reported failure never has. A command treats it
exactly like the agent's exit: it uses the inherited pins, and asks the launcher, if there is one. The error keeps its name on the wire, for readers of
earlier releases. `pinch cat` and `pinch ls` in a submitted job read through the submitter's agent, and failed when it ended. They now start
their own, as handles do.

**Test.** `integration/test_ending_submitter.py`, and the script `run_fails_while_submitter_ends`.

**Cost.** One more field in a failure reply. An agent of an earlier release does not set it, so the race remains with such a submitter.

Any tester, reviewer or developer that this file credits was a model.
