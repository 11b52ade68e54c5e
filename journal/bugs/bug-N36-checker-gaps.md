# The checker could not see some violations (N36, N37)

A model reviewer found these gaps by reading. Each new rule failed once on a mutant or an injected violation.

| Gap | Rule | It failed on |
|---|---|---|
| The budget omitted the page cache | Each sample adds `cachestat` of the run's open files, less their mapped pages | A mount that drops no scanned window: 17.0 of 16 MiB. Untouched `MADV_WILLNEED` pages that are never dropped: 38 of 6 MiB |
| No pattern was ever scanned through the page cache | The patterns `files` and `sparse` | The first mutant passed without them |
| `/proc/mounts` shows no private mount | The superblock's entry in `/sys/class/bdi` must vanish. Its inode number identifies it, since device numbers are reused | A descriptor of the mount that another process holds |
| No nested failure under a mount | Steps below another dataset's mount, and on the same mount | An inner run that does not fail the enclosing one (the first of these steps) |
| No background job was killed | The session `timeout`, and the workflow `kill_background_writer` | A run that keeps status 0 |
| Any fault excused an unconfirmed revocation | Only an outage, or a fault of the named node | A fault of another node (`tests/unit/test_checker_rules.py`) |
| Herds of 12 | The default is 40 | |
| Half of the damage faults spared small files | They damage those after the large ones | |

A sample is not atomic, so it counts only the pages that it finds both before and after it reads the mappings. That errs on the low side.
It omits files with several mappings at once: from outside, the pages that one of them has left (N14) look like untouched readahead.

**Still not covered:** power loss, load during an upgrade's restart, and libraries.
