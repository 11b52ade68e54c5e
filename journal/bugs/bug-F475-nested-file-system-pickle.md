# F475: the pickle of a nested or subclassed file system read the latest version (partly fixed)

**Found by** the tester of the handles' fixes. It showed with a subclass of `ZipFileSystem`, a cache or a directory over an archive or references, and `asyncwrapper`, in the pickle and the JSON.

**Cause.** The fix of [F428](bug-F428-url-as-file-system-argument.md) knew classes by their own module, and followed only the text of the options.

**Fix.** It knows a class by its constructor's module, and follows the inner instances.

**Open.** A subclass with a constructor of its own, which is given a URL as text.

**Test.** `tests/libraries/test_outer_filesystems.py::test_serialized_nested_filesystem_keeps_the_version`. Its case `ArchiveWithConstructor` is an expected failure.

## Attempts

Both ran that case with `--runxfail`.

1. Every subclass got pins in `target_options`. Loading raised `TypeError`, since the constructor has no such parameter. That would also break the pickles that a script sends to its own workers, which are right now.
2. The pickle had the inner file system too, and opened its versions before it called the constructor. The pickle then read version 1, but the JSON, which can only name a constructor, still read version 2.
   It was not landed: it fixes half, and makes unpickling open a dataset, where an error kills a pool's worker ([F72](bug-F72-pins-of-pickles-and-jobs.md)).

Any tester, reviewer or developer that this file credits was a model.
