# Publishing

## Problem

A version may be acknowledged only when every chunk is on 2 storage nodes and its manifest on 2 replicas. An upload
can take hours, during which nodes die, groups move and garbage collection runs.

## The argument

**Invariant: when a version commits, each of its chunks is durable on both owners in the current placement.**

1. After uploading, the publisher asks both owners to *confirm* each chunk, deduplicated ones included. A node answers
   only in the epoch that the request names.
2. A confirmation stays true while the node stays an owner. A node deletes only chunks of groups that it does not hold
   ([repair](repair.md)), or for a collection that is fenced off ([garbage collection](garbage-collection.md)). The
   placement records the epoch since which each owner has been one, so after an epoch change the publisher asks only
   the new owners.
3. The commit is one transaction that compares the placement's revision and the dataset's record.

Writes therefore need no fence for safety. They carry an epoch only so that a stale publisher learns of the new one.

The replica that commits first has a majority copy the whole manifest. Each walks the tree, verifies every page, and
fetches those it lacks from storage nodes or peers. The same code catches up a replica that missed a version and
repairs a damaged page, and the publisher sends pages only once, as ordinary chunks.

A retry creates no duplicate because the commit returns an existing version with the same root, if that is the latest
or was created since the publish first registered. The registration's ID is a hash of the host name and source path,
and is removed only after the acknowledgement, so the rerun of a killed command finds it.

Each owner hashes a deduplicated chunk once in each publish ([disk faults](disk-faults.md#deduplicated-replicas)).

Limits: a node that loses its disk between its confirmation and the commit is the one fault that the
second replica covers. The cluster trusts a publisher to have confirmed its own dataset's chunks.

## Speed

All figures are measured on one 32-vCPU virtual machine with an ext4 disk, at a load average of 10 to 50 from other
work. The disk alone took 1.1 to 3.8 s for the same 4 GiB, so only ratios within a run mean much.

Threads do not scale for 64 KiB hashes, so processes read, hash and upload batches of 32 MiB. For 2 GiB, the upload
step took 3.2 s with 6 processes, 2.1 to 2.6 s with 12, 1.7 s with 16 and 1.8 s with 24; the disk alone took about
2 s in most of those runs. The default is at most 16. Starting Python and the processes adds about 1.3 s, which is why the whole
command reaches only 64 to 78% of the limit at this size. With 12 processes and before the allocator change below, it
reached 31 to 80%.

Syncing 12,288 files of 8 KiB from 16 processes, in batches of 256 (two runs):

| Method | Seconds |
|---|---|
| No sync | 0.08, 0.11 |
| `fsync` of each file | 1.36, 1.63 |
| Start writeback of all, then `fsync` of each | 0.75, 0.97 |
| **One `syncfs`** | 0.27, 0.29 |

For two 4 MiB files the methods are equal, and `syncfs` also waits for unrelated data, so it is used from 16 files up.
Together with no longer syncing directories that are known to be durable at each confirmation, it took 50,000 files of
8 KiB from 25 s to 10 s; the two were not timed apart.

Raising glibc's `mmap` and trim thresholds took the storage nodes' system time for a 2 GiB publish from 15 s to 8 s,
and changed the wall time on 32 cores by less than the noise. Reading request bodies with our own loop gained nothing,
since aiohttp does the same, and was removed.

Inline files reach 18,000 a second. Scanning twice and building the manifest run in one process and are the largest part.

Skipping files by size and mtime was rejected: a wrong guess publishes stale bytes under a valid digest. Reading an unchanged
2 GiB takes 1.3 to 1.6 s. [Appending](appending.md#unchanged-files) has the conditions under which a file is skipped.

## Writers that use mmap

The checker published a file while a thread wrote to its `np.memmap`, and got a torn version with status 0. Whether a
write through a mapping changes ctime, measured on Linux 7.3:

| Write | ext4 | tmpfs |
|---|---|---|
| First to a page, after a read of it | yes | no |
| Second to that page | no | no |
| After `fdatasync` by another descriptor | yes | no |

`fdatasync` before the read therefore fixes only disks, and took 59 µs for a clean file. A read lease takes 3 µs, and is
refused on both while a writable mapping exists. Refusing such files would reject any notebook with an idle `np.memmap`,
whose default mode is `r+`, and only the owner can take a lease. So a chunk is read and hashed a second time, after all
first reads, unless a lease was granted and the file is not on tmpfs. A change that is undone before the second read is
not detected.

Seconds for `pinch publish` of an unchanged tree, alternately, on a busy machine:

| Source | Before | After |
|---|---|---|
| 50,000 files of 1 kB on ext4 | 3.41, 2.56 | 3.02, 2.62, 2.57 |
| The same on tmpfs | 2.91, 2.82 | 3.76, 4.21, 3.71 |
| 1 GiB on tmpfs | 0.89, 0.88 | 1.33, 1.26, 1.50 |

## Sync order

A chunk store on a loop-mounted ext4 image was shut down with `EXT4_IOC_SHUTDOWN`, without flushing the journal, right
after `write_chunks` returned. In 10 trials it lost 0 of 4,530 chunks, over both sync methods. With syncing removed it
lost all of them. This does not test a device's volatile cache.

## Serving

Chunk requests have their own protocol class in front of aiohttp, on the same port. It opens with `RESOLVE_CACHED` and
reads with `RWF_NOWAIT`, and uses a thread only when those fail. `sendfile` would save a copy without TLS, but blocks
the loop on a cold disk. CPU time for each request:

| | 64 KiB, pipelined | With TLS | 4 MiB | With TLS |
|---|---|---|---|---|
| aiohttp and a thread | 299 µs | 349 µs | 2.7 ms | 7.3 ms |
| Fast path | 64 µs | 115 µs | 2.2 ms | 4.3 ms |

## What is left out

A tree with `.git` gave every reader its remote URLs and deleted files. In a DataLad dataset with one 5 MiB file, it also turned
9 files and 5 MiB into 147 files and 10.1 MiB, which doubles the default `--max-fetch`.

| Option | Result |
|---|---|
| Warn, and publish it | Rejected: the leak has happened by the time the warning is read |
| Refuse until the user chooses | Rejected: every DataLad publish would need a flag |
| Skip only `.git/config` and `.git/annex` | Rejected: history and logs leak too, and the rest is a broken repository |
| **Skip `.git`, say so, and offer `--include-git`** | Chosen, as in `git archive`. `verify` names it too, since a user may delete the source next |

A file with a Pinch token or key is refused instead of skipped, because it can have any name. Only inline files are searched:
every configuration file is that small, and their data leaves the machine only with the manifest, after the search.

## What failed

- The commit first copied the manifest and then checked the registration. After a forced collection had deleted the
  pages, it waited for them until the timeout instead of telling the publisher to start again. A fault test found this.
- Confirmations were first kept for each chunk, so each epoch change would cost a pass over 5 million of them, and a
  migration could starve the commit. They are now kept for at most 16,384 buckets.
- Admission first overwrote the run's record. A hedged request that arrived after a new publish would have registered
  the run on the wrong version. It now returns the version that is already registered.

## Exclusions and removals

`pinch publish source study --exclude source/private`, as the shell completes it, matched nothing and published the
directory. Choosing one meaning for a value is wrong for someone: `data/raw` may be relative to the version or to the
shell, and `scan[1]` may be a glob or a name. A value therefore excludes all of its meanings, and the publish lists what
it excluded. The first version escaped whole values, and missed `lab [2024]/key*`: brackets are now literal or not
independently of `*`. A symlink to an excluded file is refused rather than skipped, since skipping would silently drop a
whole tree of links into an excluded cache. Links into git-annex's objects are the exception.

Directories' modification times stay in the manifest, but `diff` ignores them, and so does the decision whether a tree is
new: creating and deleting an excluded file changes them.

The changes come from a diff of the two manifests just before the commit, which skips shared pages. A comparison before
the upload would read the whole previous manifest, so only the file counts are compared then. The commit carries the number
of the version that was compared, so a concurrent publish forces a new comparison; an older replica ignores that field.
"Most" is more than half of the files, or of the bytes with 4 KiB added to each file, so that the sizes of a few tiny files
decide nothing. Rewritten files do not count, because replacing content is what a new version is for.
