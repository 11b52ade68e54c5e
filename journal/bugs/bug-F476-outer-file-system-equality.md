# F476: an archive, cache, directory or reference file system did not equal its own pickle

**Found by** the tester of the handles' fixes. A regression from [F428](bug-F428-url-as-file-system-argument.md), and a variant of F459.

**Cause.** fsspec compares a token of the constructor's arguments, to which the pickle adds pins.

**Fix.** `client/outer_comparison.py` compares the arguments without pins, and the pins as Pinch's own file system does. Such a file system hashes as its class.

**Test.** `tests/libraries/test_outer_filesystems.py::test_outer_filesystem_equals_its_copies_unless_they_have_another_version`.

Any tester, reviewer or developer that this file credits was a model.
