# F472: Ctrl-C did not end a stalled script whose worker had started the run

**Found by** the tester of the handles' fixes. A thread of the main process stalled at `max_fetch`, and the script joined it for ever after SIGINT. A regression from [F456](bug-F456-program-of-script-reads-later-version.md).

**Cause.** The main process had `PINCH_AGENT` before its first open, so it connected as a child does, without `script_run.py`, which interrupts stalled reads.

**Fix.** A process whose `PINCH_AGENT` is the address of its own tree joins as a main process, as it did before F456.

**Test.** `tests/libraries/test_unreported_failures.py::test_interrupt_ends_a_stalled_read_in_a_run_that_a_worker_has_started`.

Any tester, reviewer or developer that this file credits was a model.
