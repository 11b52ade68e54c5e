# A damaged tar file was imported

**Found.** By the operator tester. After one flipped bit, the version lacked all later members, or had wrong bytes from a `.tar.gz`.

**Cause.** `tarfile` takes an invalid header for the end, and nothing read a compressed stream up to its checksum.

**Fix.** Only zeros, from one block to 8 MiB, may follow the last member, and they are read to the end. An archive's own errors are no
longer retried. Zip files had a similar gap: on Python 3.14 a seek in a stored member disabled its CRC, so the last chunk is now read
without one.

**Test.** `tests/integration/test_import_archives.py`.

**Cost and limits.** A compressed archive is decompressed once more. A plain tar file has no checksum of its members' data.

Revised by [F288](bug-F288-tar-with-zero-tail.md).

Any tester, reviewer or developer that this file credits was a model.
