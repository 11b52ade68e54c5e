# Other libraries may take a handle's second file from the working directory

**Found by.** A documented limit. It is partly fixed.

**Symptom.** A library looks beside a file object's `name`, finds nothing, and uses a file of the working directory or a default.

**Cause.** A handle's name is in a directory that cannot exist, and the handle does not see the library's lookup there.

**Fix.** Once a handle's `name` has been read, `os.stat` and `lstat` are wrapped, and an audit hook sees opens and
listings ([F397](bug-F397-wrapped-open.md) has its cost). A lookup beside the name of a file that the version has fails the run with status 2, while a named handle of that version
exists. So does a listing of a directory with such an entry. A handle's own name, a directory's `stat` and an absent path get the usual answer.

**Cost.** `os.stat` then takes 2.1 µs instead of 1.7. A process that holds such a handle is also refused if it checks the name of another
process's handle, or searches the directory for an optional file that the version lacks.

**A `stat` that was imported by name.** A review found status 0 and the working directory's file after `from os import stat`. The wrapper now also replaces
that function in the globals of each loaded module. With 1,358 modules, the first read of a name takes 6 ms for all of its wrapping.

**Open.** Native code, an `os.stat` that was stored earlier outside a module's globals, as in a dictionary or a default argument, and a lookup after the last handle has gone.

## Attempts

| Attempt | Result |
| --- | --- |
| Only an audit hook | `os.path.exists` and `isfile` raise no event, nor does native code |
| Wrappers of `open` and of the listings | They changed unrelated code (F397) |
| Replace `stat` in the globals of all modules | It was kept, but misses a reference in a dictionary |
| Replace it in each dictionary, list and cell that `gc.get_referrers` finds | The dictionary's test case and a class attribute were refused. A default argument, an instance's attribute, a tuple, a `partial` and a dictionary after `gc.freeze` still gave status 0. The first read of a name took 0.30 s instead of 2 ms with 5 million lists. It also writes to the program's containers, and to a class's dictionary without invalidating the interpreter's cache, so it was not kept |
| Keep a handle of each version, so that a lookup is refused also without a live one | The expected failure was refused. So was a script that had read one handle's name and later called `os.path.exists` on the name that a pool's worker had returned, which is right today |

## Proof

Native code asks the kernel, which reports a lookup below an absent directory to no unprivileged process. The other ways to change its answer conflict
with ordinary use: h5py, tifffile and MNE read the name of every file, a script that reads its own `config.json` opens the working directory's file as
the library does, and a name below a mount needs FUSE, which handles must not. No fix is left to try.

**Test.** `test_linked_files.py::test_unknown_library_takes_no_file_from_the_working_directory`. Its last three cases are expected failures.

Any tester, reviewer or developer that this file credits was a model.
