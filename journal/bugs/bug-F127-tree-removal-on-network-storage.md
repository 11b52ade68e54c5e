# `rm -r` failed with the output directory on network storage

Found by the tester of clients and connectors. On bindfs, `rmdir` got `ENOTEMPTY`, and the run status 74.

**Cause.** The server keeps a deleted file open until the kernel forgets it, and such file systems keep it under a hidden
name meanwhile.

**Fix.** A directory that is empty in the mount but not on disk moves into the state directory, and is removed at the close.
Not opening the file was rejected: an OPEN can arrive after the unlink.

**Test.** `tests/integration/test_output_integrity.py::test_directory_with_a_hidden_open_file_can_be_removed`.

Any tester, reviewer or developer that this file credits was a model.
