# F241: `df` made an ended run's mount take a run of the shared agent

**Found by** the tester of the clients. With `--max-runs 2` and one task running, the next got status 75. A regression of F188's fix.

**Cause.** The root's attributes checked the run's state, which made the mount in the background start an agent.

**Fix.** They no longer do. A concurrent run's requests use its own agent, for manifest pages too.

**Test.** `integration/test_concurrent_runs.py::test_ended_run_s_mount_starts_no_agent_for_df_or_a_concurrent_run`.

**Remaining.** `du` there may need manifest pages, and then starts an agent, as any reader of an ended run's mount does.
That was not reproduced: beside a concurrent run, no agent was running after `du` of a version with 5 files, or with 4,000. It has no expected failure.

Any tester, reviewer or developer that this file credits was a model.
