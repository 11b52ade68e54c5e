# F355: the runbook's upgrade of a worker broke its running jobs

**Found by** the operator tester, from both releases. A script died with `ImportError` at its first `pinch://` URL, and a background reader never got its bytes.

**Cause.** The runbook ran `pip install --upgrade` in the environment of running jobs. They import modules lazily, and so mixed two releases.

**Fix.** Released code cannot change, so the procedure does: a machine with running jobs or publishes gets a new virtual environment, and the symlink moves.

**Test.** `integration/test_operator_files.py::test_runbook_upgrades_a_worker_outside_the_environment_of_its_jobs`, and the script `upgrade_in_place_breaks_running_jobs`.

**Cost.** Two environments until the old jobs have ended.

Any tester, reviewer or developer that this file credits was a model.
