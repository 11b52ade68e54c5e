# F566: a write beside another process's mapping was lost

**Found by** a model tester.

**Symptom.** After `pwrite` had returned, reads gave the old bytes, and a later store wrote them back, with status 0.

**Cause.** Each `mmap` of a handle with direct I/O drops all pages, even those of a cached write that the server has not got. [page-coherence.md](../page-coherence.md) has the kernel's part.

**Fix.** Writable handles of a version's file have direct I/O too. The server invalidates after each write, and a writeback skips what its page has missed. Direct I/O needs Linux 6.9, since earlier kernels can lose a direct read beside `fork`.

**Cost.** A write to a file that has been mapped needs an invalidation. Reads through a writable handle are requests, like all others.

**Test.** `integration/test_page_coherence.py::test_write_in_flight_survives_new_mappings_and_stores`, and `test_direct_io_needs_a_kernel_that_pins_the_buffers`.
