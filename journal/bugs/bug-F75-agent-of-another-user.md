# A reader trusted another user's agent

**Found by.** The handles tester.

**Symptom.** Another user bound the address of an agent that had exited, and a job with that `PINCH_AGENT` read forged bytes.

**Cause.** Only the agent checked its peer's user.

**Fix.** Every channel checks it before it receives anything, and treats another user as no agent.

**Test.** `unit/test_channel.py`.

Any tester, reviewer or developer that this file credits was a model.
