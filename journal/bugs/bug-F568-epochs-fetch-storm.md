# F568: lookahead evicted a working set that fits

**Found by** a model tester.

**Symptom.** 20 epochs over 42 MiB in a budget of 64 MiB transferred 750 to 1,440 MiB.

**Cause.** The plan continued past each epoch's end, and took the slots of all blocks without a predicted use.

**Fix.** Speculation gets only the slots that the working set leaves ([working-set.md](../working-set.md)).

**Cost.** The window of a lookahead plan narrows to an eighth of the cache once, just before the cache first fills.

**Test.** `unit/test_working_set.py`, with seeded overlong and wrong plans.
