# A child with another `PINCH_CONFIG` read its parent's cluster

**Found by.** The handles tester, by reading. The clients tester reproduced it.

**Symptom.** A subprocess that was configured for a staging cluster got `study@1` of its parent's cluster, with status 0.

**Cause.** A handle joined `PINCH_AGENT` without looking at its own configuration.

**Fix.** The agent's greeting has its owner's `PINCH_CONFIG`. A reader with another one sends its CA certificate, and the agent refuses
another cluster's name. Comparing always would fail a run whose configuration file is replaced while it runs.

**Test.** `test_travelling_pins.py::test_child_with_the_configuration_of_another_cluster_is_refused`.

Any tester, reviewer or developer that this file credits was a model.
