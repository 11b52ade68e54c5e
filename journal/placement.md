# Placement

## Problem

A worker must find a chunk's two nodes without asking anyone. The map travels in each admission response, on a cold
connection whose first round trip carries about 14 kB. It must stay balanced from 2 to 1,000 nodes, move little data
when a node joins or dies, and spread one node's repair over many others.

## Options

| Option | Map for 16 / 1,000 nodes | Groups on a node, least to most, for 16 / 1,000 nodes | Result |
|---|---|---|---|
| Rendezvous hashing of groups | Node list only | 27 to 37 / 6 to 31 (simulated, one seed) | The fullest of 1,000 nodes has 1.9× the mean. Each first lookup hashes once for every node, and a migration still needs a table of former owners. |
| **A table of two 16-bit indexes for each group** | 1.5 kB / 61 kB | 32 to 32 / 16 to 17 | Chosen. A lookup takes 1.2 µs. |

At 1,000 nodes, 33 kB is the table and the rest is names and addresses, which any option needs. That map costs a cold
connection about two more round trips. It is neither compressed nor cached on workers between runs;
[control-plane.md](control-plane.md) covers its updates.

Groups are equal ranges of digests, and their count doubles to stay at 8 or more for each node. A split moves no data.
Chunk files are in directories by their first byte, so listing a group reads one directory for each dataset.

## Homes and owners

With one table, a node that returns after 20 s would be given arbitrary groups and copy a whole disk. So each group has
*homes*, which only joining and draining change, and *owners*, which replace a dead home with a substitute. A returning
node gets its own groups back and copies only what it missed. Substitutes are balanced by the count of substitutions
alone: the 32 groups of one node in 16 go to all 15 others, at most 3 to each. A [full home](full-disks.md) gets a substitute too.

## Wrong guesses

- The first balancer had one heap of nodes and skipped those in the partner's failure domain. With domains of 900 and
  100 nodes, that skips 900 entries for each slot. This was found by reading and not timed. With a heap for each
  domain, an update takes 0.05 to 0.10 s at 1,000 nodes for every layout tried.
- A split first reset every owner's epoch, to invalidate reports about the old indexes. That made every node distrust
  its disk, so a cluster that grew past 32 nodes while one was dead would have waited for that node forever. Nodes now
  carry their state to both halves, and a heartbeat says which group count it refers to.

## Machines

Failure domains were only labels, by default the host in a node's address. One machine listed under two names, or with
two labels, held both replicas of some chunks, and cutting its power made them unavailable.

| Identity | Result |
|---|---|
| Resolved addresses | A machine has several, and each container its own. |
| `/etc/machine-id` | Clones of an image share it, and containers lack it or have their own. |
| The DMI UUID | Only root can read it. |
| **The kernel's boot ID** | Chosen. It is readable everywhere, shared by containers and new in every clone. It changes at each boot. |

- A reboot must not look like a second machine, or a cluster on one machine would copy everything to the first node that
  starts. Silent nodes therefore take the new ID of a node that had their old one, until they report their own.
- Only nodes that have reported a machine select the rule. Otherwise a node that was added and not started, or the last
  node of a rolling upgrade, would count as a second machine and be assigned a replica of everything.
- The balancer needs disjoint sets, since testing pairs would skip whole racks for each slot (see above). Nodes that share a
  machine, host or domain are merged transitively, and keys are dropped only while fewer than two sets remain.
  Assigning each machine to its most common domain balances better, but can put two nodes of one domain into a group.

## Capacity

Every node had an equal share, so five disks of 400 MiB and one of 100 were 36% used when the small one was full. Homes now follow weights: each group goes to the node that one more would fill the least,
and groups move from the fullest node to any that stays less full, until none can. That is D'Hondt's method, which minimizes the highest level.

| Question | Decision |
|---|---|
| Free space or size | Size. Free space changes with every publish and every move, so the weights would chase their own effect. `capacity_bytes` covers a disk with other files |
| Several nodes on one disk | They divide it. A capacity is not updated while another node of the machine is silent, since that may share the disk, and device numbers change in a reboot |
| An added node that has not started | It gets no group until it reports. With an average share first, a small disk would return groups to other nodes than they came from |
| Nodes of one host that start one by one | Unstarted ones count as sharing the disk. Without that, the first got the whole disk's share, and 5,021 chunks were copied where 2,426 sufficed |
| An earlier cluster | Its members have no capacity, and get one only when a node is added, one is stated or a disk is 70% full |
| When homes are balanced | Only when a partition, a capacity or the set of candidates has changed. The old balancer never evened out the nodes of a domain that had more than half of them, so the first death after an upgrade would have moved data |

Calculated from the placement, for disks of 1, 2 and 4 TB on 6 to 1,000 nodes, three seeds each: at least 90% is used when the first disk is full, and at most 1.1 times the necessary groups move (`test_capacity.py`).
A running cluster with disks of 12, 24, 48 and 48 MiB takes 85% with no node full. A partition with over half of the capacity cannot be filled. Reads follow the data, so large disks get more of them.

## Slow and unreachable nodes

A publish failed after 135 s if it could not reach one node that the replicas reached, and took 8 times as long beside a node that received 8 Mbit/s.

| Option | Result |
|---|---|
| Relay the writes through a replica | Not built. It helps only a cut link, and sends terabytes through the replicas |
| A flag in the publish's registration | Not built. A killed publisher's registration stays |
| An expiry time in the placement | Not built. It needs the replicas' clocks to agree |
| **The node keeps the report in memory, and its heartbeats carry it** | Chosen. It then works like [a full disk](full-disks.md), whose safety argument applies unchanged, and a node that the replica cannot reach is left to the failure detector |

A node is late by whatever it takes beyond twice the others' time and 0.5 s. It is reported once that adds up to 2 s and a quarter of the publish's time, or reaches a quarter of `--timeout` at once. A fixed threshold would be wrong for
a publish of hours: after each stall of a disk, it would send that node's chunks again, and have the node hash all of them when it returns. A report lasts as long as the publish has, from 20 s to 10 minutes.

- **A failure on the way:** a report to a paused node waited in its socket, and took effect when the node resumed. The replica now probes first.
- Detection, the next probe and the publisher's next poll take 4 to 5 s together by their intervals, so a short publish misses the target of 1.5 times. A node with a slow link was not timed.
