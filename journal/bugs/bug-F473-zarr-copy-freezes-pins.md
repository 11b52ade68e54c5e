# F473: the pickle of a zarr 3 array over references lacked a later pin

**Found by** the tester of the handles' fixes. A script opened such an array, then version 1, and pickled the array, which read version 2 in another run. Opening the array could also pin the latest version without a read.
A regression from [F435](bug-F435-json-drops-pins.md).

**Cause.** zarr makes a file system asynchronous through its JSON. That now had the pins of the moment, so the copy behaved as an unpickled one, which gets the run's pins only after a read.

**Fix.** zarr's copy of a file system without pins gets none, and resolves no references. The JSON of Pinch's own file system omits empty pins.

**Test.** In `tests/libraries/test_outer_filesystems.py`: `test_zarr_array_over_references_gets_a_later_pin`, `test_json_copy_that_precedes_the_first_open_gets_a_later_pin`, and `test_zarr_array_over_unpickled_references_keeps_the_version`, which passed before.

**Limits.** A script's own copy through JSON that has pins behaves as a loaded pickle does.

Any tester, reviewer or developer that this file credits was a model.
