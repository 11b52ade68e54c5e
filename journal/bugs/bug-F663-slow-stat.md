# F663: a `stat` of a writable file was slow

**Found by** a model reviewer, as a regression of F524's fix.

**Symptom.** SQLite under `{data}` took 16 times as long, and a memory map with a `stat` in its loop 40 times.

**Cause.** Each `stat` opened the file and wrote back all of its dirty pages.

**Fix.** It counts them instead ([page-coherence.md](../page-coherence.md)). A version's file that has no pages keeps its cached attributes.

**Cost.** A `stat` of a new file that is open with `O_RDWR` is still a request. In one run each against 2fda4512, 20,000 SQLite queries took 1.23 s against 0.26, and the memory map 0.58 s against 0.28.

**Test.** `integration/test_page_coherence.py::test_repeated_stats_leave_a_mapping_dirty`.
