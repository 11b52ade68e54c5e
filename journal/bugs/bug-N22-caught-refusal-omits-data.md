# A caught refusal omitted data, with status 0

Known since the last round, and reproduced by a model tester, for a second version and for a task's process without `$PINCH_AGENT`.

**Cause.** Both raised a plain `UsageError`, which nothing recorded.

**Fix.** They raise `ReadRefusedError`, which handles and reading commands treat as a failed open. A task's process finds the agent through its supervisor.
If a namespace hides that agent, it kills the supervisor, which ends the task with 69.

**Cost.** A notebook or a standing worker that asks for a second version now prints the refusal and waits, as after any failed open.

**Tests.** `tests/libraries/test_numbered_versions.py::test_caught_refusal_of_another_version_fails_the_run`, `tests/integration/test_pinning.py::test_another_version_is_an_error`
and `tests/integration/test_stale_tasks.py::test_process_of_a_task_cannot_use_a_dataset_without_the_agent`.
