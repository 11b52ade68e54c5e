# F281: `pinch save` refused what a late writer had produced

**Found by** the tester of the mount's fixes. A run's only output came from a background process after the run's end, and `save` said that the run wrote nothing.
The test also showed that any file written over 2 s after the end was refused as "written after run".

**Cause.** The run's record is final before such a write. It had no output directory, and its end was the limit for the files' times.

**Fix.** The record of a run that has written nothing and leaves its mount has `late_output_directory`. `save` takes that as the output directory if its state names
the run as the last writer. The state also records the end of the last late write, which extends the limit.

**Test.** `integration/test_late_writes.py::test_save_includes_late_writes`.

**Cost.** One more field in each of the two formats, and one more sync for each episode of late writes. A file that the user puts into the directory between the run's
end and a late write is not refused. `pinch runs` shows no output for such a run.

Any tester, reviewer or developer that this file credits was a model.
