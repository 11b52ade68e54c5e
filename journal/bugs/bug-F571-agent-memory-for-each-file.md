# F571: the agent grew with each file that was read

**Found by** a model tester.

**Symptom.** An analysis in 256 MiB was killed after 170,000 files.

**Cause.** The two sets behind `--max-fetch` had a dictionary entry for each file.

**Fix.** The first MiB of 64 adjacent files shares one entry, which is under 5 bytes for each file. In the tester's script, the agent stayed between 56 and 60 MiB from 50,000 to 250,000 files. A file that is read beyond its first MiB still takes an entry for each 64 MiB.

**Cost.** One more call for each read of new blocks.

**Test.** `unit/test_block_set.py::test_small_file_takes_a_few_bytes`.
