# F436: Ctrl-C during a command's imports could be lost

**Found by** a developer, from a tester's lead. One of 900 exports that got a signal in their first second went on, wrote a complete copy, and exited with 0.

**Cause.** The `KeyboardInterrupt` was raised in a weak reference's callback of `importlib`, where Python ignores it.

**Fix.** SIGINT is blocked while the subcommand is imported.

**Test.** `tests/integration/test_early_interrupt.py::test_interrupt_during_an_import_ends_the_export`.

**Cost and limits.** The interrupt takes effect once that import has ended. The imports before it, of Python's start and of click, are not covered.

Any tester, reviewer or developer that this file credits was a model.
