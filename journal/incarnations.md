# What a commit knows about its copies

## Problem

A publisher confirms its chunks, an append waits for an audit, and the commit follows seconds to hours later. A node that returns with an empty disk
meanwhile changes no epoch. A commit used to state its confirmation's age, and the replica compared that with the last time at which its probes had seen
any node go silent or gain a damaged group.

**Invariant.** A version or a result is recorded only if each node whose copies were counted has, after the manifest was copied, answered with the
incarnation under which they were counted.

## Options

| Option | Result |
|---|---|
| State the age correctly | It leaves gaps: a retried or delayed request, a long copy of the manifest, a suspended publisher's clock, a restart between two probes, and a replica that has started since. A late probe of any node also refuses every commit |
| Limit the age | An audit of 20 TB and a queue of 256 appends would never commit |
| The publisher confirms again after the commit | The version would be visible with one copy |
| **Each node names its incarnation, and the replica compares** | Chosen. It needs no clock and no history in the replica |

An incarnation is a random value in a node's memory, for one dataset. It changes at each start, and if the dataset's directory is deleted. It also covers the
dataset's quarantined chunks, so it returns to its earlier value after their repair: a scrub that keeps finding damage would otherwise outdate every audit.

- A confirmation's response has the value from before the node examined its files.
- An audit for a publisher reads the values of all live holders, and then the versions. A version that it has not seen was therefore committed
  later, under the same check. One that it has seen is covered if it has no damage, and otherwise the publisher asks again for that base.
- An audit stays valid across epochs while the live holders are the same, since a migration deletes a copy only after two of them have confirmed it.
- The publisher confirms its own chunks after the audit, which may take hours.
- A publish that changes nothing has the same check when it completes its registration.
- A silent node gives no refusal. The client tries the other replicas, until the node answers or is dead.

A node does not notice a single file that is deleted from outside. So the replica also refuses a commit if a complete audit has found new damage since the
confirmation. That age is exact across retries, since each request states its first attempt's time on the replica's clock.

After four refusals that span `--timeout`, the command exits with 69 and names the node.

## What remains

A disk that is lost between the replica's question and the client's receipt of the answer cannot be told from one lost just afterwards.

## Cost

One request from the replica to each of those nodes, in parallel, over a standing connection and in a thread of its own: the owners of the new chunks, and for an append all live holders.
A poll of an audit without damage no longer probes all nodes.
