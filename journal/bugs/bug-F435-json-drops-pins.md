# F435: the JSON of a file system read the latest version

**Found by** a developer, from a tester's lead. `from_json` of a version 1 run's `to_json()` read version 2 in another run.

**Cause.** The pins were only in the pickle's options.

**Fix.** `to_dict` adds them too, also for the outer file systems of [F428](bug-F428-url-as-file-system-argument.md).

**Test.** `tests/libraries/test_indirect_readers.py::test_serialized_filesystem_keeps_the_version`, case `json`.

Any tester, reviewer or developer that this file credits was a model.
