# N1: an append inherits corruption that the scrub has not found

**Found by** a model that compared the documents with the brief.

**No fix is possible.** Rot below the file system changes no time stamp, so only reading a file shows it, and it can follow that read at any moment, also between the hash and the commit.
Hashing the base at each append would shorten the window at the cost of reading up to 20 TB, and would not close it. `--verify-base` does that on request. The scrub bounds the window for all versions alike,
and an alert fires if it is late.

**Test.** `tests/faults/test_unknown_health.py::test_append_hashes_no_unchanged_file_and_the_scrub_finds_the_rot`, with a period of 1 s.
