# F477: pickling a loaded reference, directory or cache file system again opened no version

**Found by** the tester of the handles' fixes. A run loaded such a pickle of version 1 and pickled it again. Its `pinch.open` then read version 2.

**Cause.** The outer pickle had the pins without the names of the datasets that it reads, and loaded pins were copied without `forward_pins`.

**Fix.** The outer pickle takes both from the inner instance. An archive needs neither, since loading it opens its file.

**Test.** `tests/libraries/test_outer_filesystems.py::test_second_pickle_opens_the_version`.

Any tester, reviewer or developer that this file credits was a model.
