# Revoking tokens

## Problem

Tokens and capabilities are verified offline, so that a running job survives a metadata outage. A revoked token must
still be refused at once by every replica, and soon by up to 2,048 storage nodes, at no cost to a read.

## Options

Only the chosen options were built.

| For storage nodes | Result |
|---|---|
| Short-lived capabilities | A capability that expires in a minute ends every job a minute into an outage, and needs close clocks. |
| Ask a replica for each new capability | An outage blocks every connection to a node that the run has not used yet. |
| The list in the placement | Each revocation would be an epoch, which restarts commits and collections. |
| **Each node polls for the list every 10 s, and saves it** | Chosen. 1,000 nodes send 100 requests a second to three replicas, which answer from memory. [Further paths](bugs/bug-F219-revocation-misses-nodes.md) cover outages. |

| For replicas | Result |
|---|---|
| A linearizable read for each request | One more log entry and fsync in each admission. |
| Push to all three | A paused replica either blocks the revocation or misses it. |
| **A lease of 2 s on the list, and `revoke` waits it out** | Chosen. A background read renews the lease each second, so a request compares one number. A replica that was paused reads first. Only clock rates matter. |

The check is inside the cache of verified signatures, which a change of the list clears. A read therefore runs the same
code as before, and a revocation costs each node one signature check for each active run.

## Leases without replicas

Every server that can answer with data does so only under a lease, which it renews by learning the revocations.

| Server | Lease | Renewed by |
|---|---|---|
| A replica, for tokens | 2 s | A read of the store. Only the replicas' own tokens, which cannot be revoked, need none to form a quorum |
| A replica, for capabilities | 8 s | The same. `revoke` sends the revocation to the other replicas, and waits 8 s for one that does not confirm |
| A storage node | 60 s | A replica with a quorum, or a majority of itself and one node from each of up to 4 other partitions. Or any replica, if fewer partitions are silent than a chunk has copies |
| A cache node | 20 s | A replica with a quorum, or a storage node that has a lease |

**Running jobs survive a metadata outage,** of any length, because storage nodes renew each other's leases and hold the manifest pages too. They also survive the loss of
machines, whenever a replica and a copy of every chunk are left. **Any other node, machine or failure domain that is cut off stops within a minute,** because it is no majority. With at most five partitions,
that holds for every minority. With more, it holds for any two partitions, but three or more draw each other often enough to keep serving (17% a round for 3 of 10).

A majority of the storage nodes that is cut off from all replicas receives the same messages as in an outage, so it must serve. So must one of two machines, or of three with three
copies, if it has a replica: it cannot tell a partition from the loss of the others. `revoke` names those nodes, and exits with 69.

| Option for storage nodes | Result |
|---|---|
| No lease | An isolated node served a revoked token forever |
| Any peer renews it | Two nodes of an isolated machine would renew each other's forever |
| Only a majority renews it | The loss of one of two machines failed every running job ([F680](bugs/bug-F680-loss-of-one-of-two-machines-fails-running-jobs.md)) |
| A majority of all nodes | 1,000 nodes would each ask 500 others |

The price is that the last of two storage machines stops serving if it reaches no replica at all.

**Before a restore,** the catalog has no revocations. While it has no placement, each storage node sends its own to every replica, and a replica holds back users' requests until the first
has arrived, or for 12 s, since a new cluster may have no storage node. It keeps them in memory only: the restore stores those of the placement's members.

## Details

- The list only grows, and copies merge by union. An old replica, a restored catalog or a restarted node therefore
  undoes nothing. It is never pruned, since renewals let a capability outlive its token; an entry has about 22 bytes.
- Earlier tokens have no ID and no record. Their ID is a hash of the signed part. A hash of the whole token would not
  do: the signature's last base64 digit has unused bits, so one token has several spellings.
- An administrator rarely has a leaver's token, and a restore forgets recent ones. `--user` therefore stores a time,
  and refuses the user's tokens that were issued until then. To be safe from clock skew, that time is at least the
  issue time of each listed token, and a new token's issue time is later than it.
- The administrator's token was a function of the signing key alone, so revoking it would have locked out
  `credentials.json` too. Every token now has a random ID.
- A client hedges after 1 s, so a slow `token create` would list two tokens. The client chooses the ID.

## Measured

On one busy machine, with a token and data directories from acc6408 after a rolling upgrade: `token revoke` took 2.6 s,
and the running job exited with status 69 after a further 10.3 s, naming the revocation.
