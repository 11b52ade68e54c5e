# F667: a time set after a store through a mapping was lost

**Found by** a model reviewer.

**Symptom.** `shutil.copystat` on an open `np.memmap` had no effect.

**Cause.** The later writeback counted as a new write.

**Fix.** A SETATTR with an mtime first writes back the file's pages.

**Cost.** The file's pages are read again afterwards.

**Test.** `integration/test_page_coherence.py::test_store_through_a_mapping_changes_the_mtime_once`.
