# A saved pickle pinned unrelated datasets

**Found by.** The tester of the handles' fixes.

**Symptom.** After it had loaded a model with a handle of `atlas`, a script read an old version for `study`, `study@latest` and
`study@stable`.

**Cause.** Since the fix of F72, unpickling applied all pins of the pickle's run to the process. Nothing tells a task of a
running script from a file of one that has ended.

**Fix.** A handle pins only the name of its own dataset, and a file system's pins apply only to that object. The pickle of a
handle has the format of 820a07a again, and needs no round trip to the agent. Those of file systems and of zarr 2's arrays cannot
be loaded by 820a07a, which would open every dataset in them. The cost: a name that reaches a worker of another task system as
text is no longer pinned by an unrelated pickle (K11).

**Test.** `test_travelling_pins.py::test_saved_pickle_pins_no_other_dataset`.
`test_pickles_that_were_never_read_keep_the_version` had asserted the bug, and now reads the other dataset through the unpickled
file system.

Any tester, reviewer or developer that this file credits was a model.
