# A private mount for each run, and a sentinel for everyone else

## Problem

One mount at a version's path served all runs of that version and all outside processes. The server had to guess whose request it was answering, and a successor
took over when its run was killed. That took 1,700 lines, and had 14 open bugs. In 8 job arrays of 5 tasks that wrote and followed a stored path, with one task killed,
25 of the 32 others exited with 69.

## Options

| Option | Result |
| --- | --- |
| **A mount namespace for each run** | Chosen. The kernel decides what a path means. In the same arrays, 32 of 32 exited with 0 |
| One read-only mount for each user | Its server must outlive jobs, which Slurm prevents. Budgets and failures need attribution by process again |
| Read-only by default | It refuses phy, Kilosort and suite2p |
| Kernel overlayfs | One write copies up, and so fetches, the whole file |
| A PID namespace too | Three concurrent runs each wrote `result-2.csv`: names from process IDs collide |

A private path gives an outsider, such as a standing dask worker, an error, and no errno is safe: zarr 2, `glob` and HDF5's virtual datasets swallow all of them.
So the run must fail. The *sentinel* is a symlink to itself with an mtime in the future, whose atime each lookup changes. It needs no process.

## Details that went wrong first

- **The self-test cannot use the sentinel.** Its lookup would fail the concurrent runs. It uses a symlink of its own, with an atime after its ctime, since a new symlink's
  atime changes once under `relatime` whatever its mtime is. On `noatime`, the sentinel leads on to one in `/dev/shm`. That is not the default, because systemd
  removes a user's files there at logout.
- **`readlink` changes the atime**, so a run recognizes a sentinel by `lstat` alone.
- **A sentinel in a container image was blind**, although the self-test passed: overlayfs updates no atime in a lower layer. Each run copies it up with `lchown`.
- **Two first runs race.** One removed the directories of a run without a namespace through the symlink that the other had just created. Setup takes a lock, and only
  when the sentinel is absent.
- **`os.walk` stats every symlink**, so the parent has mode 0311. So has the parent of the former paths, whose symlinks lead through the sentinel.
  With 0300, a worker under another account got EACCES before the sentinel, and the run exited with 0. The price is that a user who knows the path can fail the run.
- **Pinch was an outsider itself.** The launcher read the script, and the agent compared files with an identical run's. A test of the path's text missed symlinks to it, so
  `resolve_path` follows links up to the parent and no further. One lookup remained, which `strace` found: `glob.escape` turns `[` into a pattern, so `glob` listed the
  working directory and called `stat` on each symlink. `root_dir=` avoids that.
- **A server that failed to start waited for its launcher**, whose copy of `/dev/fuse` kept the analysis blocked. It exits now, and the launcher kills the run.
  The launcher's first `stat` of the root, which a user namespace needs, hung in the same way. The analysis's process makes it now, before its exec.

## Nested runs

An inner run of the same version would cover the outer copy and hide its writes, so it uses that copy. A file in the version's directory names the owner's agent, since
the environment may be cleared. The inner run's writes cannot be rejected alone, so its status 74 or 137 fails the owner: at first, that run saved a truncated file.
A `--mount-path` inside a private namespace is refused: an outsider would see an empty directory, and no sentinel can be put there.

A run that opens another run's visible mount fails (K6). The server finds the reader's run through its ancestors: a supervisor has a fixed name and a memfd that names the
agent. The earlier search of `/proc/PID/environ` missed `env -i`, and could wait for a page fault on the same mount.

## Other IDs (F235)

Without `allow_other`, the kernel gives EACCES to a process with another ID, and sends no request.

| Option | Result |
| --- | --- |
| Search the command for `sg` | It was in use. It missed `setpriv` and any second script |
| Poll the descendants' IDs | Missed 10 of 10 short processes ([F235](bugs/bug-F235-other-group-finds-no-files.md)) |
| `allow_other` with `default_permissions` | Not built. It changes which modes are enforced, and `fusermount3` refuses it on a default machine anyway |
| Refuse users with several groups | That is nearly everyone |
| **`allow_other` where it is permitted and an ancestor is private; otherwise forbid changes of ID** | Chosen. `no_new_privs`, and for root no `CAP_SETUID` or `CAP_SETGID`, make the change fail. `sudo` then needs `--allow-setuid` |

A process outside the run that already has another ID still gets EACCES, as from a directory that it may not enter.

## Cost

`pinch run study date`, alternately, 40 times each, on loopback, with compiled bytecode and a load average of about 45 on 32 virtual CPUs. The new side includes other changes
to the agent and the mount server. Medians and ranges:

| | 9fa215b | With private mounts |
| --- | --- | --- |
| Until the command starts, ms | 239 (164 to 353) | 240 (176 to 310) |
| Until the exit, ms | 273 (191 to 400) | 268 (201 to 374) |
| Proportional memory of Pinch's processes, MiB | 37.5 | 38.0 |

The trial of a namespace in a fork takes 7 to 9 ms, while the launcher would wait for the agent anyway. The supervisor's fork is on the critical path.
