# A link and an unlink leaked a descriptor

Found by the mount tester. `git add` of 1,500 files ended the mount server with `EMFILE`.

**Cause.** A file is opened before each unlink, since it may outlive its name. Nothing closed it if it had another name.

**Fix.** It is released after an unlink, and after a rename over it.

**Test.** `tests/integration/test_output_integrity.py::test_link_and_unlink_leak_no_descriptor`.

Any tester, reviewer or developer that this file credits was a model.
