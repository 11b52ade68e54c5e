# An actor or `Client.run` read another client's version

**Found by.** The tester of the handles' fixes.

**Symptom.** While a task of a run of version 1 was running on a standing worker, an actor of a run of version 2 read a URL and got version
1. So did `Client.run`.

**Cause.** The fix of K11 attributed every thread without a task to the running tasks. An actor's methods and `Client.run` belong to none of
them.

**Fix.** An actor has the pins of the task that created it, and passes them to the tasks that it submits. `Client.run` and a plugin's setup
count as an unknown client, which a standing worker refuses. A thread whose task is unknown needs all running tasks, all actors and such a
function to agree.

**Cost.** A thread that a task starts cannot read a name as text on a standing worker while `Client.run` executes there, or while it has an
actor of a client with other pins.

**Test.** `test_dask_clients.py::test_actor_and_client_run_take_no_version_from_the_task_of_another_client`.

Any tester, reviewer or developer that this file credits was a model.
