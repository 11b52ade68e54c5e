# F437: a plain tar file named `.tar.gz` was refused

**Found by** a developer, from a tester's lead. 820a07a failed too, with status 69.

**Cause.** For the suffixes that fsspec knows, [F381](bug-F381-compression-from-suffix.md) had left the choice to the name.

**Fix.** The first bytes always select the compression, and a `ustar` header selects none.

**Test.** `tests/integration/test_import_archives.py::test_compression_is_detected_by_content`.

**Cost and limits.** Each process opens every tar file once more.

Any tester, reviewer or developer that this file credits was a model.
