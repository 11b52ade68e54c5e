# A large user block hid an HDF5 file's links

**Found by.** The handles tester, by reading. The clients tester reproduced it.

**Symptom.** Through `io.BufferedReader`, a file with a user block of 8 KiB or more gave fill values for its virtual datasets.

**Cause.** The signature was searched only in the first 8 KiB.

**Fix.** It is searched at every offset that HDF5 allows.

**Test.** `test_linked_files.py`, the case with `user-block.h5`.

Any tester, reviewer or developer that this file credits was a model.
