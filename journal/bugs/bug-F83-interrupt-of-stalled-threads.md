# Ctrl-C did not end a stalled Zarr read

**Found by.** The handles tester.

**Symptom.** Without a launcher, the script printed `KeyboardInterrupt` and then waited for `stall_timeout`.

**Cause.** The interpreter joins the threads that were stalled, and only `pinch run` told the agent of an interrupt.

**Fix.** A handler that precedes those joins tells it, if `KeyboardInterrupt` has ended the script. It uses
`threading._register_atexit`, since `atexit` comes after the joins.

**Test.** `test_unreported_failures.py::test_interrupt_ends_a_read_that_is_stalled_in_another_thread`.

Any tester, reviewer or developer that this file credits was a model.
