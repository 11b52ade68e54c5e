# F343: an output directory of 820a07a was continued with another version of an input

**Found by** the tester of the operator's tools. A job that 820a07a had begun with `--with raw@1` continued with `raw@2`, with status 0.

**Cause.** That release's state has no `input_versions`, which was read as no inputs.

**Fix.** For such a state, they come from the history's runs with that output directory.

**Test.** `tests/integration/test_output_records.py::test_directory_of_an_earlier_release_is_not_continued_with_another_input`.

**Cost.** Without those runs, as on another machine, no record of the inputs exists. A refusal would stop every such job at the upgrade, so the run prints a notice, and the changelog has the step.

## Proof

Without the history, a directory that was begun with `raw@1` has the same state as one that was begun with `raw@2`, and the second must be continued with `raw@2`.
`test_directory_of_an_earlier_release_refuses_another_input_without_the_history`, in the same file, is the expected failure.

Any tester, reviewer or developer that this file credits was a model.
