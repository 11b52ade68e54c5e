# A run's outcome is decided once, last

## Problem

The launcher accepted the writes and recorded the results before the upload of a task and the `--report`, each of which could still fail. A retry then applied its writes twice (F521),
and a save took a failed attempt's results (F548). Signals and killed processes changed the outcome only for some statuses (F519, F520, F522).

## The order

`exit_status.py` judges the processes. `outcome.py` then takes these steps, and a failure of any of them replaces status 0:

1. Hash the results into a record under a temporary name.
2. For a task, test that the report is writable, upload, and end the attempt in the cluster.
3. After a failure, move the writes aside and record the status.
4. Write the report.
5. Rename the record, and then the snapshot.

| Option | Why not, or why |
| --- | --- |
| Keep the order, and undo after a late failure (not built) | A kill during the upload cannot be undone |
| Accept the writes before the report (not built) | The report can block in a pipe. A kill there would give 137 with accepted writes, which a retry applies again |
| Write a task's report before its transaction (not built) | It would state a success that may not follow |
| **The irreversible step of the cluster after all that can fail, and the local renames last** | Until the last rename, a retry starts from the earlier content |
| A marker inside `{results}` for a run without an outcome (not built) | The analysis expects an empty directory |
| **The lock file beside it stays until the run is recorded** | It survives a kill of all processes. It names the run, whose own commands may still publish its results |

A signal during the upload no longer kills the launcher. The attempt's process sends the failure, and the cluster's transaction decides between that and the upload.
After Ctrl-C there or in the wait for jobs, the launcher still dies by SIGINT if its parent is a shell, or a loop would go on with the next task. The report has 74.

A killed background job now rejects the writes after any status, even with no file open: it may have been between two files. The writes can be adopted, whereas the earlier content was lost.

A job that a signal has ended is no evidence by itself, since `trap 'kill $!' EXIT` looks the same. The launcher must get the signal too, at any time before its verdict.

## What cannot agree

The cluster, the report, two directories and the exit status cannot change atomically. `tests/integration/test_run_outcome.py` has the model of each case:

- SIGKILL in the last steps gives 137, although the steps before it have stated a success. That success is true: the results are complete.
- If a rename fails after a task's transaction, the status is 74 and the task has succeeded. If only the report fails then, the status stays 0.
- If the reply to the transaction is lost and the cluster then stays unavailable, the status is 69, and the task may have succeeded.
