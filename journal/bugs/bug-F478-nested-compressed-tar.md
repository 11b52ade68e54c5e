# F478: the import of a `.tar.gz` inside a `.tar.gz` failed with status 69

**Found by** the retester of the transfers. A regression of [F437](bug-F437-tar-suffix-overrides-content.md); 820a07a imported it.

**Cause.** `url_to_fs` gives an option for `tar` to the last tar file of a chain, and fsspec infers a nested file's compression from the outer file's name.
The member was decompressed twice. Earlier, that inference had been right only by accident, so a plain tar file in a `.tar.gz` failed too.

**Fix.** `open_file_system` creates each tar file system of a chain itself, with the compression that the file's first bytes show.

**Test.** `tests/integration/test_import_nested_archives.py`.

**Cost and limits.** A tar file that contains a zip file still needs a suffix from which fsspec infers its compression.

Any tester, reviewer or developer that this file credits was a model.
