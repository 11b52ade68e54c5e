# After `client.restart()`, a dask worker still refused another version

Known since the last round.

**Cause.** The agent, with its versions, lasted as long as the nanny, which a restart keeps.

**Fix.** Under a nanny, the agent lasts as long as any worker that uses it. The workers still share one agent and one budget.

**Cost.** A restart empties the cache, and resets the count of `max_fetch`.

**Test.** `tests/libraries/test_standing_workers.py::test_run_of_a_nanny_lasts_until_all_of_its_workers_are_restarted`.
