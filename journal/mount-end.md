# When a mount's writes count, and how the user overrides that

## Problem

Runs and `pinch mount` had different rules. A run's writes were unfinished until its launcher accepted them. Those of `pinch mount` stayed valid after any kill,
which kept markers without their mapped rows ([F413](bugs/bug-F413-killed-mount-loses-mapped-rows.md)). Directories of earlier releases lacked facts, which two searches of the run
history guessed from modification times (F343, F365, F389). A stop searched `/proc` for inherited descriptors, and missed some (F412).

## One rule

Only the mount's owner accepts writes, after its server has closed without a failure. The output directory has no modes any more.

| Option | Verdict |
| --- | --- |
| The server of a killed `pinch mount` command accepts the writes at its own clean end, as before | Rejected. A batch system kills a job's processes in any order, so a server can see its writers gone and accept half-written files just before its own kill |
| A failed run's default directory stays in place, marked | Rejected. It looks like a result in `ls`, and it was a special case |
| Order the overlay's steps against a kill only for `pinch mount`, as before | Rejected. A killed run can now be adopted too, and would show trees that never existed |
| Sync each rewritten file of the version in the periodic save, as `pinch mount` did | Rejected by reasoning: the syncs are serial and hold the overlay's lock. They are synced at any `fsync` in the mount, and in parallel at the end |

The marks of replaced files no longer have to be true after a kill, since `adopt` recomputes them. That removed the write of the state before each deletion of a replacement.

The ordering first made runs 20 times slower when they rename a file of the version and then create one: each creation wrote and synced the whole state.
Such a rename now appends one line to the state, without a sync. So does a deletion or rewrite: a random test of kills found a replaced file of the version back at its path, after its replacement was renamed.
With that, 120 seeds of the test passed; before it, 44 of 45 of a version without deletions.
Renames of directories and of patched files still write all of it.
Seconds for 2,000 files of 8 kB under `pinch run`, alternately, on loopback and ext4, at a load average of about 40 on 32 cores:

| Loop | 9fa215b | With the ordering | 9fa215b, later | With appended renames |
| --- | --- | --- | --- | --- |
| Read each 5 times | 2.35, 2.32, 2.51 | 2.03, 2.07, 2.58 | | |
| Rewrite each | 1.83, 2.10, 1.90 | 2.06, 1.30, 1.43 | | |
| Rename each, and write a new one | 1.46, 0.97, 1.48 | 25.3, 25.6, 39.6 | 1.36, 1.82, 1.86 | 1.32, 1.70, 1.59 |

With deletions and rewrites appended too, on a quieter machine, the second loop took 0.88, 0.87 and 0.93 s against 0.87, 0.91 and 0.87 s at 9fa215b, and the third 0.90, 0.93 and 0.84 s against 0.89, 0.85 and 0.75 s.

## Adoption

| Option for a `failed-*` directory | Verdict |
| --- | --- |
| Accept it where it is | Rejected. The job's `--output-directory` would still show the earlier content |
| Take a snapshot, link the failed content in, delete the snapshot | Rejected. It deletes what the user has added since, and a kill leaves a partial tree that could itself be adopted |
| Rename it to `unfinished` and reuse the rollback | Rejected. After a kill, a second `adopt` takes it for the earlier content and deletes it |
| Rename it to `adopting`, and exchange the contents with the rollback's steps under other names | Chosen. One rename commits, whoever locks the directory next completes it, and the earlier content stays in `replaced-*` |

The state records `previous_writer_id`, so an adoption that would displace a later run's results is refused. `has_unknown_inputs` is kept by later writers:
otherwise one run without `--with` would make an earlier release's directory accept any input.

## The stop of `pinch mount`

It waits for readers, since they may open further paths, and for files that are open for writing, which the kernel reports exactly. Then it unmounts lazily, and the
server answers the remaining descriptors in the background until the kernel ends the connection.

| Option | Verdict |
| --- | --- |
| The command itself waits for the end of the connection | Rejected. A shell's working directory, the sender's log, or a copy of the mount in a run's namespace would block it (F387) |
| Wait for the sender's writable files too | Rejected. `exec > data/log; kill $!; wait $!` never ends |
| Exit with 0, and keep the output writable until the sender's files are closed | Rejected. The job's end would kill that server, and move aside writes that had status 0 |
| The sender's writable files count as finished, and any process that has written to one is a reader | Chosen. A child's first write after the stop gets `EROFS` |

A wrong guess: counting every WRITE's thread as a reader. The writeback of a mapping comes from whichever thread flushes it, and a mount with a live mapping then stayed. Those requests have `FUSE_WRITE_CACHE`, and do not count.

## Holders of an earlier mount

A standing dask worker kept a file open across two runs at one `--mount-path`. Its descriptor was dead in the second, whose sum was 0 with status 0.
Serving it beyond the first run would let a server outlive its run, and give the second run the first one's version. So a visible mount records its mount ID,
and the next one at that path is refused while a process holds that mount. The record is removed if the kernel ends the connection at the unmount, so most launches do not search `/proc`.

## The last writeback

The queue that held changes back during the last writeback is gone: any file that is open for writing then, other than the sender's, gives 74.
