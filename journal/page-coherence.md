# Coherence of writes, mappings and times

**Problem.** A `pwrite` beside another process's mappings read back old bytes, and could be lost (F566).

## The cause, from the kernel's source

Read in `fs/fuse/file.c` of Linux 6.12 and of a later mainline version, whose logic here is the same:

1. `fuse_fill_write_pages` copies a cached `write` into the pages, leaves them *clean*, and unlocks each one that is up to date. Only then is WRITE sent.
2. `fuse_file_mmap` calls `invalidate_inode_pages2` for every `mmap` of a handle with `FOPEN_DIRECT_IO`. That takes no inode lock, and drops a clean page whatever its references.
3. A fault then reads the page again, from a server that has not seen the WRITE. A store makes that page dirty, and its writeback undoes the write.

So the bug needs a cached writer and a direct handle of one file. On the test machine's Linux 7.3, a request log showed that the range is dropped once more when the `write` returns.
That heals clean pages and writes back dirty ones, which is why the lost write needed a store there. The source that was read has no such drop, so earlier kernels should need no store.

## Options

| Option | Why not, or why |
| --- | --- |
| No direct I/O for new handles while a file has a writer (not built) | A handle's flags are fixed, so one that was opened before the writer still drops pages |
| Invalidate a cached WRITE's range (not built) | Before the reply, it waits for the last page, which the writer may hold locked. After it, the `write` has returned. Either way it writes back the stale page |
| `FUSE_WRITEBACK_CACHE` (not built) | It also fixes the mtime. But a partial page would need a fetch, errors would arrive late, and every write would be dirty memory in a cgroup of 256 MiB |
| **Direct I/O for every writable handle of a version's file** | The writer holds no page, so the server can invalidate before its reply |

New files have no direct handle at all, and neither has a buffered mount. For a direct write to a file that may have pages, the server:

1. writes the bytes, and marks their range *stale* until the page cache reads it again;
2. invalidates the range, and replies;
3. skips stale ranges in every writeback. A page that was read before the write thus keeps its other stores, and cannot undo the write.

A mark that ended with the invalidation would not do before Linux 6.16, where a page is clean while its writeback is still queued. But a READ of that page waits for the writeback.
The kernel sends no FSYNC after a direct write with `O_DSYNC`, so the server syncs it. An existing test caught that.

**Kernels.** The argument holds for every kernel: from 6.9 by the steps above, and before that because nothing has direct I/O. On 7.3, the tester's concurrent writers found nothing in 200 runs of 10 s, twice. On Debian's 6.12 under emulation, the tests' scripts for a write in flight and for the mtime passed, and so did 6 runs of those writers.

## Direct reads beside `fork`

Until commit 738adade96b2 ("fuse: Fix missing FOLL_PIN for direct-io", in the pull request for 6.9), FUSE took references to a direct read's pages without pinning them.
After a `fork` and a store, the reply then goes to the child's copy, and `read` returns old bytes. The commit reports wrong data in practice. The mount used direct I/O from 6.6,
and now does from protocol 7.40, which is 6.9. That was not reproduced here. Linux 6.6 to 6.8 lose exact offsets for prediction, and their reads stay in the page cache.

## The mtime of a store

Without the writeback cache, the kernel leaves times to the server, which sees a store only at its writeback (F524). While a file has a handle with `O_RDWR`, its attributes now have no lifetime,
and a `stat` first makes the server call `sync_file_range` on its own descriptor. An invalidation would drop the pages of a cached writer, and `fsync` needs the inode lock, which `chown` holds during its GETATTR.
A writeback for every `stat` made a memory map with one in its loop 40 times slower (F663). So later calls count the dirty pages with `cachestat`, and set the mtime if there are more than before. The writeback of counted pages keeps that time.
The writeback remains before Linux 6.5, and for a file above 32 MiB that has shown no store, since a count visits every cached page.
So a store's time is that of the first `stat`, flush or writeback after it: never earlier than the store.
