# A nested run accepted the outer run's failed read

Found by the mount tester. It succeeded with a wrong sum, which `save` published and a retry reused.

**Cause.** A launcher accepted its writes without asking the enclosing run.

**Fix.** Before it accepts them, it makes the check of [F52](bug-F52-publish-after-agent-death.md) for every run in
`PINCH_RUNS`. Its output directory also records the enclosing run's mounted versions as inputs.

**Test.** `tests/integration/test_failure_propagation.py::test_nested_run_fails_with_the_enclosing_run` and
`test_nested_output_records_the_enclosing_version`.

**Cost.** A run that was started with `env -u PINCH_AGENT` inside a failed run fails too, even if it has read nothing of that
run's.

Any tester, reviewer or developer that this file credits was a model.
