# F601: the scratch file exceeded the budget on XFS

**Found by** a model tester.

**Symptom.** It took 193 MiB under a budget of 110.

**Cause.** XFS preallocates for a buffered write beyond EOF.

**Fix.** The file is extended before such a write.

**Cost.** One system call while the file grows.

**Test.** `unit/test_disk_copier.py::test_buffered_write_never_extends_the_file`. The tester's script passes on a real XFS.
