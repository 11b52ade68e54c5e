# What a run cannot do for processes outside it

Model testers listed these as bugs. `tests/integration/test_outside_limits.py` shows each of the first four with and without Pinch.

| Bug | Verdict |
| --- | --- |
| K9: an outside reader of a `--mount-path` finds no files after the run | A limit. So it does after a job has deleted its local copy. [Serving it longer](bugs/bug-K9-reader-outlives-failed-run.md) hung runs |
| F235: an outside process with another ID finds no files | A limit. So it does in a private local directory, and [the kernel sends no request](bugs/bug-F235-other-group-finds-no-files.md) |
| N9: a container or a mapping keeps an earlier mount | A limit. A bind mount also keeps a local directory that has been replaced, and a mapping its file. Only the container is tested |
| N8: a use of `{data}` from another `/tmp` | A limit. That process does not see a local copy there either |
| N8: a use through a read-only or `noatime` bind mount | Open. The access time is the only trace that a failed lookup leaves without privileges, and such a mount updates none |
| N11: the process that stops `pinch mount` loses later stores to its mappings | Open. A store cannot be refused like a `write`. Giving 74 for every such mapping (not built) would move aside the complete output of each script that still has an `np.memmap` in scope |
| F210: a harmless lookup gives 69 | A limit. It is the same lookup as a worker's, and the output can be adopted |
| K25: reads block after a kill of the server of `pinch mount` | A limit, as on a hard NFS mount. Any reply but the data is an absent chunk to Zarr 2 |
| F255: an ignored SIGPIPE is reset | Open. [Python overwrites the action](bugs/bug-F255-exec-differs.md) before Pinch's first line |
| The removal of the sentinel in `/dev/shm` gives 69 | A limit, and safe. Lookups leave no trace once it is gone, and no other directory is both writable and with access times on every system |
