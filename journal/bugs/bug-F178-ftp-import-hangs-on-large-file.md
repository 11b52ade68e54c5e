# An FTP import from rclone hung on a 9 MiB file

**Found.** By the transfers tester, retesting the earlier fixes. The first range that ended before the file did never
returned.

**Cause.** fsspec sends ABOR and awaits two replies.

**Fix.** A range is read from its own data connection, and the client reconnects after an unfinished transfer, which costs a
login for each chunk. Checked against rclone.

**Test.** `test_import_sources.py`: `test_ftp_server_without_abor_serves_a_file_of_several_chunks`.

Any tester, reviewer or developer that this file credits was a model.
