# The metadata store

## Problem

Three metadata replicas must never lose an acknowledged write, and a replica that returns with an old or
empty disk must catch up before it votes or answers. Raft assumes that a disk keeps what it synced. With
plain etcd, if A and B acknowledge, B's disk is rolled back and A is down, then B and C elect a leader and
lose the writes (4 of 4 trials in the prototype). A disk cannot reveal its own rollback, so every start has to be treated
as one.

All figures are measured on one 32-core machine shared with other work, over loopback, with etcd 3.4.23.

## The start gate

| Option | Result |
|---|---|
| Keep the member's ID; before starting, transfer leadership and commit a barrier; after an outage, start in log order | The prototype. It lost nothing in 135 random rounds and restarted in 0.5 s, but the member votes before it has caught up, and serves from a database that may be corrupt. |
| Use a learner only if the disk is old | Not built. Only the leader knows what a member acknowledged, and it forgets at each election. |
| Always join as a learner; after an outage, start in log order | Not built. IDs then change at each restart, so after an outage a disk may hold a removed ID or a two-voter membership, and each combination needs a rule. |
| **Always join as a learner; after an outage, the newest log starts alone and the others join it** | Chosen. Membership on old disks is irrelevant, bootstrap is a recovery from empty logs, and no member votes early even after an outage. |

**Joining.** The member has its old ID removed and a new one added as a learner, receives a new copy,
verifies it, and is promoted. It keeps the previous copy until the new one is durable. While it joins, the
two others are both needed, exactly as while it was down, so a join extends the original fault by about a
second and adds no other exposure. If one of them fails then, the three recover as from an outage. The
prototype measured 5 s for adding a learner; that is etcd's `--strict-reconfig-check`, which is now off.

**Recovering.** All three supervisors report the end of their logs. The newest runs
`--force-new-cluster`, and serves nothing until a second member is a voter. Five details matter:

- `--force-new-cluster` discards entries after the stored commit index (`restartAsStandaloneNode`), and a
  follower's commit index lags behind acknowledged writes. The supervisor therefore appends a record that
  commits the whole log. Without it, a test loses the last write.
- A learner cannot start a cluster, so the same append promotes the member.
- Two recoveries at once would be two clusters. The member first reports that it is starting, and then
  checks that neither peer has changed state since the comparison.
- A recovery that is interrupted leaves a high term on one disk. If that disk vanished and came back, it could
  outrank later writes. Each recovery therefore reserves its term on a peer's disk first. This came from
  reasoning; no test produced it.
- A newest log whose database is corrupt must yield to the next, but one that fails on a port in use must not,
  since it may be the only good copy. After two crashes the supervisor starts etcd on an empty directory; only
  if that works, and both peers have data, does it quarantine the copy.

etcd's database has no checksums on values, and a recovery would copy a flipped bit to all three members.
Each value therefore carries a CRC-32, checked on reads, on joins, on recoveries and every 10 minutes.

## A restart while another replica is down

With A down, a clean restart of B stopped new runs until A returned, although C had never stopped. C alone cannot exclude that A and B
elected a leader without it, and B's disk proves nothing.

| Option | Result |
|---|---|
| A "stopped cleanly" marker on B's disk | Rejected: an old disk has one too. |
| The leader removes a silent A, so that every write needs B and C | Not built. It would cover crashes too, but a short partition would then cost a member its vote. |
| B tells both peers its last log position | Rejected: A and C could each recover with B in turn, and the second would lose the first's writes. |
| **B makes C the leader, stops etcd, checks that its log ends in C's term, and tells only C** | Chosen. |

After that notice every quorum includes C. When B is back, C checks that its term and B's member ID are unchanged, stops etcd, checks
that its log reaches the commit index that it had in memory, and recovers. B joins as a learner, so its disk may be old or empty. The
evidence is only in C's memory, and C discards it if A starts a recovery. A replica whose disk has failed sends no notice.

The test that restarts B and then C takes 10 s with A killed, and 55 s with A paused or cut off, because each round of reports then
waits 3 s for A. After a crash of B, the status names the command that starts A.

## Reads and writes

- **Reads go through the log.** etcd's changelog lists stale linearizable reads after a process pause, from
  3.4.20 until 3.4.42, which includes Debian 12's version. It was not reproduced. A read waits for a no-op
  entry, shared among concurrent reads, and then reads locally. The cost is an fsync in each read's latency.
- **Writes are retried after 1 s.** A proposal forwarded to a dead leader is dropped, and etcd's own timeout
  is 6 s, twice the permitted pause. A blind retry of a compare-and-swap would report a conflict with itself,
  so each transaction also writes a receipt key, from which a duplicate learns the outcome.
- **The election timeout is 500 ms**, half the default, so that a new leader exists by the first retry. With 32
  processes syncing 1.4 GB/s to the same disk for 15 s, the longest gap between writes was 0.52 s.
- **The peer port uses mutual TLS on loopback too.** It serves the whole key-value API (`servePeers`), so
  plain HTTP would open the store to every local user. It accepts only metadata certificates. The client port is
  a Unix socket in a directory of mode 0700.

## Measurements

Six clients write and read continuously. A pause is the longest gap between acknowledged writes, each
followed by a read, on either surviving member. Start times include starting Python.

| Event | Trials | Median s | Maximum s |
|---|---|---|---|
| Pause, leader killed | 15 | 1.04 | 1.05 |
| Pause, leader stopped with SIGSTOP | 15 | 1.04 | 1.05 |
| Pause, leader cut off | 15 | 1.06 | 1.11 |
| Pause, follower killed, stopped or cut off | 15 | 0.04 to 0.06 | 0.38 |
| Pause while a killed member rejoins | 20 | 0.03 | 0.08 |
| New cluster, all three serving | 10 | 1.19 | 1.50 |
| One member restarted, until it serves | 20 | 1.06 | 1.70 |
| All three restarted, until the first answer | 20 | 2.41 | 2.86 |
| One member restarted, 100,000 records of 1 kB | 3 | 5.2 | 5.3 |
| All three restarted, same records, until the first answer | 3 | 9.5 | 10.1 |

The last two rows are the cost of copying and verifying the whole store at each start. 1,500 operations in
10 s, each three reads and one write, had a median latency of 25 to 41 ms and a 99th percentile of 61 to
98 ms (5 runs).

A random schedule ran 477 faults in 179 rounds: kills of one, two or all three members (157), pauses and
etcd crashes, without waiting for recovery between them, while one member a round also had its disk emptied,
rolled back, or its log or database corrupted. None of 87,926 acknowledged writes was lost, and no read missed the
latest one. Recovery after a round's last fault took at most 8.3 s. The test suite fails for each of eight
deliberate defects, among them recovering from the oldest log, serving as the only voter, and reading
without a barrier.

Not tested: loss of unsynced data (SIGKILL keeps the page cache), and a full disk. [release-review.md](release-review.md) has
other etcd versions.

## Failures and wrong guesses

- Recovery first took 8 to 14 s, and `--force-new-cluster` was suspected. There were two other causes. Raft drops a
  membership change, with no error, while another is pending, which cost a 5 s timeout; the sponsor now
  serializes them. And a learner that received a snapshot opened its gateway 6 s late, apparently because the
  snapshot contained the entry that announces its start; it is now restarted once. Together: 2.3 to 3.2 s.
- etcd does not remove its Unix socket after SIGKILL, and then fails to bind it.
- Member IDs derive from the peer URL and the current second, so a second join within one second gets the ID
  that was just removed, and fails with "member not found". The retry succeeds.
- Verifying in pages of 256 records took long on a large store. Pages of 8,192 cut the restart with 100,000
  records from 7.8 s to 5.2 s, and the recovery from 14.9 s to 9.5 s.
- Reading the empty key returned etcd's whole key space, since the range end `\0` means "all keys". The contract
  suite found it.
- With 4 test workers and 4 busy loops on 2 cores, the test harness failed in two ways, once each. Its partition
  proxy listed sockets on its own event loop, which stalled the surviving members' link too; that now runs in a
  thread. And it took a zombie etcd for exited while other threads still held the port.
