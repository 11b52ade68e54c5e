# A standing worker under `pinch run` returned fill values to another run

Known since the last round, and reproduced by a model tester. Only the worker's run exited with 69.

**Cause.** Under a launcher every failed read raised, since the exit status reports it. A standing worker's results leave before that status, and go elsewhere.

**Fix.** `worker/ipc/standing_workers.py` looks for such a worker among the run's processes, only when a read is about to fail. The agent then lifts its timeouts.
If the run fails anyway, the mount, the handles and the gateway kill its processes before they return the error, and dask gives the tasks to other workers.
The gateway cannot make a client wait beyond the client's own timeout, so it ends the run at the first abandoned request that an AWS SDK will not retry.

| Rejected | Why |
|---|---|
| Recognizing the worker by the run's command | A wrapper script hides it |
| Waiting after a permanent failure too | The worker would keep its tasks forever |
| Killing only the worker | A client in the same run would wait for it forever |

A model reviewer found two faults in the first fix. Two calls for one object counted as a call that had been given up (F662): each call is now judged by its own attempts.
Any argument like `/scratch/dask-worker/` made a process a worker (F665): only the program and its subcommand count now.

**What remains.** An HTTP client without retries can return a value between its timeout and the kill. A worker does not see another run's writes, as on another copy.

**Tests.** `tests/libraries/test_standing_workers.py`.
