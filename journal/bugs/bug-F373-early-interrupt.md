# F373: Ctrl-C during the start of `pinch run` could crash it, or be lost

**Found by** the tester of the clients. Of 1,228 SIGINTs in the first 0.2 s, 17 gave SIGSEGV and 6 were lost.

**Cause.** Python raised KeyboardInterrupt inside imports. A finalizer discards it, and the crash was in msgspec, probably from its interrupted initialization.

**Fix.** Until the launcher starts the analysis, SIGINT has its default action, as SIGTERM always had. The agent and the mount server clean up when the launcher is gone.

**Test.** `integration/test_early_interrupt.py`, and the script `early_interrupt_crashes_or_is_lost`, whose 400 tries passed.

**Cost.** Such a run dies by the signal, instead of printing "Aborted!" with status 1.

Any tester, reviewer or developer that this file credits was a model.
