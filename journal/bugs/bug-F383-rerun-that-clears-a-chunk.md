# A rerun that cleared the common chunk was merged with the earlier run's chunks

**Found.** By the tester of the transfers' last fixes. The saved array was neither run's.

**Cause.** The check of F346 had only the output's files.

**Fix.** It has the deleted chunks too.

**Test.** `tests/integration/test_save_outputs.py`: `test_rerun_that_clears_the_common_chunk_is_refused`.

Any tester, reviewer or developer that this file credits was a model.
