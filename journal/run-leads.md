# Leads about runs, and the mount's fuzzers

| Lead | Result |
| --- | --- |
| Users other than root | Runs with `fusermount3` and in a user namespace are in `tests/integration/test_default_paths.py` and `test_concurrent_runs.py`. Write-protected files failed: [F125](bugs/bug-F125-protected-output-file.md), [F192](bugs/bug-F192-protected-subdirectory.md). So did paths in a namespace: [F253](bugs/bug-F253-find-outside-namespace.md), [F323](bugs/bug-F323-namespace-temporary-path-gives-absent-files.md) |
| NFS output directories | Tried on bindfs, not on NFS itself: [F122](bugs/bug-F122-output-shared-between-machines.md), [F127](bugs/bug-F127-tree-removal-on-network-storage.md) |
| Descendants survive the kill of a `--no-mount` run | [F128](bugs/bug-F128-kill-without-mount.md) |
| A background reader of a deleted file gets `EIO` | [F123](bugs/bug-F123-background-read-of-deleted-file.md), [F360](bugs/bug-F360-deleted-patch-gives-eio.md) |
| A directory 1,000 deep | [F132](bugs/bug-F132-deep-output-tree.md) |
| An inherited `alarm()` | Forwarded since [F66](bugs/bug-F66-terminal-signals.md) |
| dask workers that write to `{data}` | No fault. `to_zarr` of 32 chunks from two worker processes gave the right sum in the next run: with a cluster inside the run, and twice with a standing one |
| The check for `sg` has misses and false refusals | True of any search of a command's text. Polling the group IDs was worse: [F235](bugs/bug-F235-other-group-finds-no-files.md) |
| Files remain in `/tmp/pinch-mounts-UID` | Nearly all are the symlinks that stored temporary paths need ([F239](bugs/bug-F239-stored-temporary-path.md)). Runs in a namespace now leave at most 256 for a version, and a killed server's list of readers is removed with its mount |
| An output directory without free inodes cannot be rolled back | True, and nothing is lost. On a tmpfs of 30 inodes, the run exited with 74, and `save` and the next run with 2. With five inodes freed, the next run rolled it back |

## Fuzzers

At 6056c53 and again at 0e3a15e, on a busy machine:

| Fuzzer | Result |
| --- | --- |
| Random operations against a local copy, seeds 1 to 30 | No difference |
| Kills and failed system calls, seed 1, 60 rounds | No violation |

At 6056c53, the second one first stopped in its second round, with an error of its own: it looks for the server's descriptor of `/dev/fuse` once, as the analysis starts, and found none. The server receives that
descriptor while the analysis starts. Its results above are from a copy that waits for it. Unchanged, it had passed the same 60 rounds a few fixes earlier.

At a8f31f1, both ran unchanged: seeds 100 to 114 showed no difference, and 30 rounds of seed 2 no violation.
