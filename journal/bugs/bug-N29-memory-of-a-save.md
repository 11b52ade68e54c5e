# N29: a save of 100,000 files did not fit in 256 MiB

**Found by** a developer who measured saves.

**Cause.** Four concurrent batches of manifest pages and their copies took about 140 MiB, beside the save's record and edits.

**Fix.** The batches follow the memory limit. With 100,000 files of 600 bytes in a cgroup of 256 MiB, a publish peaks at 148 MiB, a save at 241 and its repetition at 245. In one process without a limit, the first two took 246 and 352 before. Each was measured once. **Open:** a save and a commit still hold about 1.5 KiB for each file, so larger results need more.

**Test.** `tests/integration/test_small_worker.py::test_manifest_pages_are_uploaded_within_the_memory_limit`.

Any tester, reviewer or developer that this file credits was a model.
