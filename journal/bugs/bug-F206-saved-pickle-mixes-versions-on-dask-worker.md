# A saved pickle mixed versions on a standing dask worker

**Found by.** The second tester of the handles' fixes.

**Symptom.** A script read version 2, and computed a saved array of version 1 on a `dask worker`, with status 0. 820a07a refused.

**Cause.** Unpickling opens nothing, and pickling again forwarded the object's pins unchecked, so the run's agent never saw them.

**Fix.** A run that pickles such an object adds an entry for each dataset of which it has pinned another version. A process with
sockets, as a worker has, then refuses to read that dataset through the object. Raising while pickling would have refused conflicts in
datasets that the object never reads (F143), and a script that only saves it again. The opposite order was first detected
only for `distributed`. The fix of F212 covers every task system.

**Cost.** Pickling an unpickled object takes a round trip to the agent. A copy that a run of another version has saved opens only in a
notebook or in a script without sockets.

**Test.** `test_forwarded_pickles.py`.

Any tester, reviewer or developer that this file credits was a model.
