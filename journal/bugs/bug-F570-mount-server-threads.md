# F570: the mount server's threads kept up to 52 MiB

**Found by** a model tester.

**Symptom.** After a pool of 128 threads had ended, an allocation of 175 MiB in 256 was killed.

**Cause.** Up to 128 threads started whatever the memory limit, and kept their buffers and connections forever.

**Fix.** There is at most one thread for each 4 MiB of the limit. All but four end after 0.5 s without a request, and the heap is trimmed.

**Cost.** In 256 MiB, 64 reads can wait at once instead of 128.

**Test.** `unit/test_mount_threads.py::test_threads_follow_the_memory_limit_and_end_when_idle`.
