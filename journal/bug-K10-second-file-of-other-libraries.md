# Other libraries may take a handle's second file from the working directory

**Found by.** A documented limit. It is still open.

**Symptom.** A library looks beside a file object's `name`, finds nothing, and uses a file of the working directory or a default.

**Cause.** A handle's name is in a directory that cannot exist, and the handle does not see the library's lookup there.

| Attempt | Result |
| --- | --- |
| An audit hook that fails the run at any access below `/proc/pinch` | Tried: it sees `open`, but `os.path.exists` and `isfile` raise no event, nor does native code. A library that falls back asks in just those ways |
| Fail when a file of the working directory is opened whose name the version has beside a handle | Rejected: a script that reads its own `config.json` makes the same calls |
| Refuse to give a name | Rejected: h5py, tifffile and MNE read it for every file |
| A name below the mount | Rejected: there is no mount without a launcher, and under one it has the run's changes, which handles never show |

**Test.** `test_linked_files.py::test_unknown_library_takes_no_file_from_the_working_directory`, an expected failure.
