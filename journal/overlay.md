# The writable overlay

**Problem.** `np.memmap` opens read-write by default, and SpikeInterface writes beside its data. On a read-only mount
both failed. A write must not change the version, fetch a whole file, or be lost.

## Options

| Option | Why not, or why |
| --- | --- |
| Kernel overlayfs or fuse-overlayfs above the mount (not built) | Both copy a whole file when it is opened for writing |
| Copy-on-write in 64 KiB blocks (not built) | A partial block needs a fetch first. Writes could then stall, fail for lack of a chunk, and race with each other while they wait |
| **Byte ranges** | A node keeps the sorted ranges that it still inherits. A write subtracts from them, and never waits for the agent. 336 scattered writes to a 32 MiB file read 0 bytes |
| A sparse file under the file's own name (not built) | It looks complete and reads as zeros, which is fsspec's bug 799. Patches are in `.pinch-overlay/`, and move to the file's name only when nothing is inherited |

A file of the version keeps its node ID when it is changed or moved, so descriptors, mappings and locks that predate the
change stay valid. The read path tests one dictionary to know that the overlay is not involved.

Changes to the version's entries are one JSON snapshot, replaced on `fsync`, each second and at the end. A log of
operations would survive SIGKILL exactly, but a directory rename would have to rewrite it or replay in order.
Patches are synced before a snapshot names their ranges.

## What it costs

On a writable mount, the kernel invalidates a file's access time after every read, even with `noatime`. The next
`fstat` is then a request. Python's `open` makes one, so reopening a file takes 6 requests instead of 5: opening, reading
and closing 100 KB went from 189 to 227 µs, about 30 ms in a 4 s Zarr run with 900 reopens. Only a read-only superblock
avoids that, and the server never hears of a write to one. Other reads did not change: 36 against 38 µs for 4 KiB, 69
against 70 for 64 KiB, and 1,423 against 1,413 for 4 MiB (the method is in mount.md).

In a 256 MiB cgroup with a 128 MiB cache, these all finished: filling a 700 MiB mapping (8 s), changing every byte of a
mapped 255 MiB file of the version (4 s), and creating 100,000 files (23 s).

## A failed run's writes

**Problem.** A run that ended with status 69 had cached a sum of a truncated array beside the data. Its retry with the same
`--output-directory` read that file, and exited with 0.

| Option | Why not, or why |
| --- | --- |
| Refuse the directory, or move all of it aside (not built) | The results of earlier runs become unusable too |
| A layer for each run, merged on success (not built) | Files would not be at their paths during the run, and every operation would need whiteouts |
| An undo log of byte ranges (not built) | Each overwrite needs a sync first, and renames must be undone in order |
| **A snapshot of hard links at the first change** | A rollback is a few renames that can be repeated. The live file is the one that is copied, so the snapshot never changes, and rewriting a file copies nothing |

The analysis's own non-zero status rejects nothing: all its reads were served, and Slurm's requeue needs the checkpoint. SIGKILL is
the exception, so that the result does not depend on which process the kernel kills when memory runs out. A first
version also rolled back a killed `pinch mount`, and an existing test showed that this hid synced writes, although no read of
that mount can fail. The mount server shares the launcher's lock: otherwise a quick retry could roll back while the killed run's
server was still saving.

## Testing

Seeded random operations run on a local copy and on three successive mounts of one output directory, and every result
is compared. The first 4 seeds passed, and 44 of 100 failed: restoring a deletion created a second node for a file that had
been moved. After the fix, 150 seeds pass (`PINCH_TEST_SEED_COUNT=150 pytest tests/integration/test_overlay.py`).
