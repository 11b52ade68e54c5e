# F643: a tar file of HDF5 files failed a task

**Found by** the reviewer of the check of references, which caused it.

**Cause.** A first member at offset 512 looks like an HDF5 file with a user block.

**Fix.** A file with tar's signature has no user block.

**Test.** `tests/libraries/test_saved_references.py::test_tar_header_is_no_user_block`.

Any tester, reviewer or developer that this file credits was a model.
