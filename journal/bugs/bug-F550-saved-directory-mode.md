# F550: a directory's mode 0555 was saved as 0755

**Found by** the tester of studies.

**Cause.** The mount server must be able to use what it stores, so the output directory has other modes, and the record had those.

**Fix.** The output directory's state lists the modes that differ. Saves, publishes (F647, from this fix's reviewer) and later mounts apply them.

**Cost.** The state has format 2, which earlier releases refuse.

**Test.** `tests/integration/test_save_metadata.py::test_successive_saves_have_the_times_and_modes_of_a_local_copy`.

Any tester, reviewer or developer that this file credits was a model.
