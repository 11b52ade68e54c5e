# A repeated save of an array's region was refused

**Found.** By the second tester of the transfers, retesting the fixes. After two tasks had saved their regions of one array,
a repeat of either save exited with 2. It was a regression.

**Cause.** Any chunk that both the output and the dataset had counted as evidence of a rerun.

**Fix.** The common chunks are no evidence if this run wrote them and the dataset has them with the same mtimes. Equal
content would not do: a rerun that turns one chunk into fill values and leaves the others equal would keep the stale chunk.
So a task that is run again after its save is still refused.

**Test.** `test_save.py`: `test_save_of_an_array_region_can_be_repeated`.

[F216](bug-F216-continued-output-directory-is-refused.md) replaced the times with the dataset's history.

Any tester, reviewer or developer that this file credits was a model.
