# From bare machines to a cluster

## Options

| Option | Result |
|---|---|
| A join token, with which a machine asks a replica for its certificate | Not built. The replicas would hold the CA's key, and accept requests from machines without credentials. |
| Copy the cluster directory to every machine | Not built. Each storage node would hold the signing key. |
| **Copy one node directory, and run `pinch node join` on it** | Chosen. The CA's key stays with the administrator. It needs a private copy, such as `scp`. |

`--bootstrap` in a unit file would stay there, and three unmounted disks would then become an empty catalog. `join`
writes a marker into the data directory instead, which the replica deletes once it has served.

A replica's new address needs no membership change. A recovery from an outage already discards the old membership, so
the runbook restarts the replicas with the new address list. The cost is a pause of a few seconds for new runs.

## On real machines

Nine one-core virtual machines with Debian 12, TLS, and the wheel of 5090f8a installed as the docs say; one pass.
systemd 252 was not their init, so it ran as PID 1 of a namespace with only Pinch's units, and stderr went to a file.
Starting at boot, journald and the loading of `tcp_bbr` were therefore not tried.

One job read and checked 3,094 ranges during all of the following steps. None failed, and the slowest took 0.13 s.

| Step | Result |
|---|---|
| Revoke another user | `revoke` took 2.8 s, and that user's job exited with status 69 after a further 12 s |
| Grow from 3 to 4 nodes, with 200 MiB stored | Healthy after 5 s |
| Upgrade 7 nodes to a renumbered wheel, 8 s apart | Healthy at each check |
| Destroy a storage node and a replica together; drain the one, and move the other | Healthy 48 s after the replicas restarted, which restarts the 30 s that they allow an unseen node |
| Empty all three replicas, and restore a backup from before the steps above | 13 s, with a destroyed node in the backup's placement. Publishing the lost version again uploaded 0 bytes, as `study@1000001`. |
| Empty two replicas, and restore from the third | No version was lost |
| Empty a storage node's disk, then SIGKILL it | systemd restarted it; `pinch verify` found all replicas |

Prometheus 2.42 scraped the nodes over TLS with the generated files, and the alerts for a replica, a storage node and
under-replication became pending. The trial found two defects:

- The disk alert was pending on disks that `df` showed as 56% full, since the size included reserved blocks.
- Each restart of a replica made its peers log warnings. Their trace follower never returned, so its failures at
  start-up and those minutes later counted as one long outage.

A rolling upgrade from acc6408 was tried on one machine. A job of the old release ran through it, and clients of both
releases started jobs after each node.

With 1,000 nodes in the map, none of them running, on one busy machine: `node add --file` took 6.5 s, `cluster status`
1.0 s, and a scrape of a replica 0.07 s.

## At boot

`scripts/check_boot` boots systemd 252 in a `systemd-nspawn` container with no network, three times. The five units started
by themselves after each clean shutdown, logged to journald, and were restarted after SIGKILL. A container cannot load `tcp_bbr`, and
has no late disk or network, so those orderings are checked only by `systemd-analyze verify`. It is not in CI, because it needs a
system Python with `venv`, and a cgroup layout that `systemd-nspawn` accepts.

## Under Slurm

The batch script of docs/workers.md ran under Slurm 22.05 as a user without root, once with `proctrack/linuxproc`, and once with
`proctrack/cgroup` and `ConstrainRAMSpace` on cgroup v1. `tests/integration/test_slurm.py` keeps the cases that end gracefully,
without cgroups.

| Case | Result |
|---|---|
| `--mem=16G`, `2G`, `256M` | Default budgets of 28.4, 8.5 and 1.06 GiB, with 53 GiB of free scratch space |
| `scancel`, `scontrol requeue`, preemption, `--signal=B:TERM@120` | The analysis read 12.5 MiB more after SIGTERM. No process or mount remained |
| The time limit, with an analysis that ignores SIGTERM | `TIMEOUT`. A dead mount and an empty `--report` file remained |
| The analysis exceeds `--mem` | Only the analysis was killed: status 137, a report, and `OUT_OF_MEMORY` |
| `exec srun pinch run` with `--signal=B:TERM@120` | `srun` killed its task at once, so `B:` must be omitted there |
| `pinch agent serve --detach` in the job | With `linuxproc`, the agent outlived the job, so the job must stop it |

## Release 0.3.0, as a new user

One trial each at f591d698, repeated with the same outcomes at 1a7bb697, except for the checker. They ran as root, on 5 shared cores with Python 3.11.7 and etcd 3.4.23. etcd and FUSE were installed already, so the apt step of `scripts/setup` did not run.

| Installation | Result |
|---|---|
| `scripts/demo` in a fresh clone | Passed in 46 s, with the setup |
| A wheel in a new virtual environment, then `pinch demo` outside the checkout | Passed in 21 s |
| The same with `pip install git+file://...` | Passed in 22 s |

### The upgrade from 0.2.0

9fa215b was installed with pip, and wrote a cluster of 3 replicas and 4 storage nodes. It had six versions of up to 440 MiB and 3,019 files, with a symlink, an empty
file and an empty directory: a publish, two appends, a removal, and saves into the same and into another dataset. It also had a deleted and collected version, a tag,
two valid tokens and a revoked one, traces, an unsaved output directory and a backup. The old release exported every version.

The upgrade followed docs/operations.md: `metadata backup`, `cluster down`, `pip install --upgrade` of the wheel, `cluster up` and `cluster status --wait`.

| Check | Result |
|---|---|
| Each version against the old release's export: `pinch verify`, a new export with `diff -r` and its modes and times, and `diff -r` through the mount | Equal |
| Every earlier field of `versions --json` and `token list --all --json` | Equal. The valid tokens work, and the revoked one gives 77 |
| The old trace | `pinch plan` finds it, and a rerun uses all 79 blocks that `replay` prefetches |
| The old run's report; the old output directory | `pinch report` renders it. `save` refuses the directory until `output adopt`, and then applies its deletion too |
| An old client | Status 77, "protocol mismatch" |
| An append and a study of two tasks, with the old token | Committed, with the expected bytes |
| `cluster set copies 3` | Healthy, with three files of each of 161 chunks. After `gc`, the first check passes again |
| All three replicas emptied, and the old backup restored by the runbook | The listing and the first check pass again, and the revoked token stays revoked |

No node of `cluster up` logged a warning. The trial found one omission in the changelog: `pinch provenance` exits with 2 for a file that 0.2.0 saved, whose inputs and command
are in `pinch versions --json`.

`python -m checker upgrade --seconds 90 --clients herd tags tokens`, from the same old build, recorded 121,154 operations and no violation.
`tests/compatibility` opens a cluster, a backup and an output directory of each of 585ef15, 820a07a and 9fa215b, and passes. The upgrade of systemd units on separate machines was not repeated.

At bb4fd6c1, the three installations passed again. A first trial of the upgrade was ended by its own limit of 420 s, at a load average of 147, without a failure.
A second one, on less loaded cores, passed in full.
