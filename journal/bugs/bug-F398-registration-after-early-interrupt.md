# Ctrl-C during the start of a run left a `--with` dataset registered

**Found by.** The tester of the mount's and the worker's fixes.

**Symptom.** `pinch delete` refused a version for a run that had ended.

**Cause.** The agent ended only the registrations of its sessions. An admission in flight had none yet.

**Fix.** Before it closes its sessions, the agent waits for the versions that are being opened.

**Cost.** Such a run ends up to 1.5 s later. A slower admission expires as that of a killed run does.

**Test.** `integration/test_early_interrupt.py::test_run_that_ends_during_an_admission_leaves_no_registration`.

Any tester, reviewer or developer that this file credits was a model.
