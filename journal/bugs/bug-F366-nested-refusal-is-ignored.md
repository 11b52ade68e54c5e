# F366: a run succeeded after a nested read was refused for a revoked token or a deleted version

**Found by** the operator tester. A script's `pinch export` of the run's own version exited with 77 or 2. The script counted 0 of 10,000 trials, and the run exited with 0.

**Cause.** Only unavailable data and refusals at admission reached the enclosing run. The other two errors passed for mistakes of the script, although a local copy would have had the data.

**Fix.** A reading command, or `pinch.open` under the launcher, whose token is invalid fails the run with 69. A version that the run has pinned and the catalog lacks is unavailable.
A dataset outside the token's scope and an absent path still fail only the command, so the agent now passes a 403 on as `ForbiddenError`.

**Test.** `integration/test_nested_refusals.py`, and the script `nested_read_with_revoked_token_succeeds`.

**Cost.** A nested reading command with an invalid token of its own fails the run too. A reader of an earlier release gets a 403 from a new agent as a plain `PinchError`.

Any tester, reviewer or developer that this file credits was a model.
