# Reads by a task's container or job did not make it stale (F543, N27)

Found by a model tester. `--stale-on` omitted the task, and `--mixed-inputs` committed its stale result.

**Cause.** A container that saw neither the agent nor the supervisor started an agent of its own. A job that was given `{url}` was no part of the run.

**Fix.** A task's environment has `PINCH_IN_TASK`, and a process with it that does not use the task's agent is refused. The path of each URL that Pinch gives a task is logged as a subtree.
Marking every task with a URL as stale was rejected: no study that uses URLs could then keep a result after a correction.

**Cost.** A task with a bare `{url}` or `get_url()` is stale after any change.

**What remains.** A process without the task's variables that reads beyond such a subtree, as through a symlink or a URL that the analysis has built itself, is not recorded.
A refused container cannot reach the run, so the task must check that container's status.

**Tests.** In `tests/integration/test_stale_tasks.py`: `test_container_with_the_variables_of_a_task_cannot_use_a_dataset` and `test_tasks_are_stale_if_a_path_that_they_used_differs`.
