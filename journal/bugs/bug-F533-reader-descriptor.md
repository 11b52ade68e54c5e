# F533: the reader of a patched file leaked a descriptor

**Found by** a model tester.

**Symptom.** Under `ulimit -n 1024`, 1,100 files that were patched while open for reading ended the run with 69.

**Cause.** A handle from before the patch is not counted, so its release did not close the patch's descriptor.

**Fix.** Every release of an overlay's file closes the descriptor if no counted handle remains.

**Cost.** None.

**Test.** `integration/test_page_coherence.py::test_reader_of_a_patched_file_leaves_no_descriptor`.
