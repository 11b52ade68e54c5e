# F484: each SFTP import failed, and would have stored a named pipe as an empty file

**Found by** a review of F450's fix, against a paramiko server. The import exited with 2 and a `TypeError` about `use_listings_cache`. Without that argument, it published a named pipe as an empty file.

**Cause.** fsspec's backend passes each option on to paramiko, and describes anything but a directory or a symlink as a file.

**Fix.** For this backend, the option is set after the connection. A named pipe, a socket or a device is refused unless it is excluded.

**Test.** `tests/unit/test_sftp_source.py`, with a substitute for the backend, since paramiko is no dependency.

Any tester, reviewer or developer that this file credits was a model.
