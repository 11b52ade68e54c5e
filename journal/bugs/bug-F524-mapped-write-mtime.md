# F524: a store through a mapping left the mtime unchanged

**Found by** a model tester.

**Symptom.** `make` found its target up to date after a write through `np.memmap`.

**Cause.** The server sets the mtime at the writeback, and the kernel cached the attributes forever.

**Fix.** A `stat` of a file that is open with `O_RDWR` writes back its pages first ([page-coherence.md](../page-coherence.md)).

**Cost.** Such a `stat` takes several requests.

**Test.** `integration/test_page_coherence.py::test_store_through_a_mapping_changes_the_mtime_once`.
