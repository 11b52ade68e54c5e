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
