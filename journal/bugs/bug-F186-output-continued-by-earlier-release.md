# An output directory that an earlier release had continued could not be saved

**Found.** By the runs tester. `save` named the first run as the later writer.

**Cause.** Release 820a07a does not rewrite the state for a new file, so `writer_run_id` was stale.

**Fix.** The ID is ignored if the saved run is the history's last writer, and the history shows that the recorded one succeeded
and ended earlier. After a failed one the save is still refused: that release also records a run that only reads as a writer.

**Test.** `test_save.py`: `test_output_that_an_earlier_release_has_continued_is_saved`.

Any tester, reviewer or developer that this file credits was a model.
