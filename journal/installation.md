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
