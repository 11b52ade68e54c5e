# A job on its submitter's machine read two versions

**Found by.** The tester of the handles' fixes.

**Symptom.** A run resolved a second dataset with `pinch cat`, and a new version was published. In a job of that run, `pinch cat` read the
old version and `pinch.open` the new one.

**Cause.** Since the fix of F229, a job's handles had only the pins of the environment, while its commands asked the submitter's agent.

**Fix.** A job copies the pins of the submitter's agent, if that is in reach, before it starts its own.

**Test.** `test_travelling_pins.py::test_job_on_the_same_machine_keeps_a_version_that_only_the_agent_has`.

Any tester, reviewer or developer that this file credits was a model.
