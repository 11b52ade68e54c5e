# A terminal's Ctrl-C or hangup did not reach the analysis

Found by the mount tester. `timeout 1h python` ran on after Ctrl-C, and so did any analysis after a hangup if the launcher
led the session.

**Cause.** The launcher assumed that every signal from the kernel had reached the analysis too.

**Fix.** It forwards a terminal's signal to the analysis's process group if that differs from its own, a hangup if it leads
the session, and an inherited alarm.

**Test.** `tests/integration/test_launcher_transparency.py::test_terminal_signal_reaches_the_analysis` and
`test_inherited_alarm_reaches_the_analysis`.

Any tester, reviewer or developer that this file credits was a model.
