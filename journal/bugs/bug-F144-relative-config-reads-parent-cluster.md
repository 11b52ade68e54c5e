# A relative PINCH_CONFIG read the parent's cluster

**Found by.** The tester of the handles' fixes.

**Symptom.** A child in another cluster's directory read its parent's cluster, with status 0.

**Cause.** The check of the cluster was skipped if the variable had the same text as the agent's.

**Fix.** It is skipped only for the same absolute path.

**Test.** `test_travelling_pins.py::test_relative_configuration_path_is_resolved_in_each_process`.

Any tester, reviewer or developer that this file credits was a model.
