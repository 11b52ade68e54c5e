# N31: a signal after a command's result printed a traceback

**Found by** a developer who sent 309 signals at random times.

**Cause.** A KeyboardInterrupt in a finalizer. `defer_interrupts` had already covered the event loop: 200 signals within 30 ms of a publish's result gave no traceback. Python's exit handlers remained.

**Fix.** A command restores the default action of both signals when it ends.

**Test.** `tests/integration/test_command_exit.py`.

Any tester, reviewer or developer that this file credits was a model.
