# Other libraries may take a handle's second file from the working directory

**Found by.** A documented limit. It is partly fixed.

**Symptom.** A library looks beside a file object's `name`, finds nothing, and uses a file of the working directory or a default.

**Cause.** A handle's name is in a directory that cannot exist, and the handle does not see the library's lookup there.

**Fix.** Once a handle's `name` has been read, `os.stat` is wrapped, which `os.path.exists`, `isfile` and pathlib call. A lookup beside the
name of a file that the version has fails the run with status 2, while a named handle of that version exists. A handle's own name, a
directory and an absent path get the usual answer.

**Cost.** `os.stat` then takes 2.1 µs instead of 1.7. A process that holds such a handle is also refused if it checks the name of another
process's handle.

**Open.** A direct `open`, a listing, native code, and a lookup after the last handle has gone.

| Attempt | Result |
| --- | --- |
| An audit hook that fails the run at any access below `/proc/pinch` | Tried: it sees `open`, but `os.path.exists` and `isfile` raise no event, nor does native code. A library that falls back asks in just those ways. As an addition for `open`, it made `copy.deepcopy` 2.2 times as slow, and cannot be removed |
| Refuse also without a live handle | Rejected: a worker could not check the stored name of an object that another process had read |
| Fail when a file of the working directory is opened whose name the version has beside a handle | Rejected: a script that reads its own `config.json` makes the same calls |
| Refuse to give a name | Rejected: h5py, tifffile and MNE read it for every file |
| A name below the mount | Rejected: there is no mount without a launcher, and under one it has the run's changes, which handles never show |

**Test.** `test_linked_files.py::test_unknown_library_takes_no_file_from_the_working_directory`. Its last two cases are expected failures.
