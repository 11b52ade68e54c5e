# h5py's linked data was not refused

**Found by.** The handles tester.

**Symptom.** A virtual dataset read as zeros after a failed open of the same handle. With `page_buf_size`, external raw data came from
the working directory.

**Cause.** A failed open left its announcement for HDF5's own reopen to use. The page buffer reads whole pages, and the search expected
a header at the start of a read.

**Fix.** An announcement holds only while its function is on the stack. A read of a page at the superblock switches to searching all
bytes, and a match counts only if it points to a local heap. That also ended two faults behind `io.BufferedReader`: a large user block
hid the file's type, and raw data could match. With a page buffer, a file is refused once such a header shares a page with one that is
read.

**Test.** `test_linked_files.py`: the cases with `fail_open`, `paged` and `user-block`, and
`test_buffered_raw_data_is_no_external_file_list`.

Any tester, reviewer or developer that this file credits was a model.
