# Three copies

**Problem.** With two copies on 16 nodes, a second loss during a repair damages every large dataset. A third copy must not make a publish depend on a third node.

| Option | Result |
| --- | --- |
| Three fixed owners, and a publish that ends after any two | Not built. An owner could then miss a committed chunk while it counts as reconciled, and the [repair argument](repair.md) depends on the opposite |
| Write two, and let repair make the third | Not built. It has the same flaw, and every publish would leave the cluster degraded |
| **A publish writes to all owners, and a group has a third only while that node is live, has space and is not avoided** | Chosen |

A third owner that fails is replaced like any other. If no node can replace it, it becomes a source, and the group has two owners. When it returns, it is a new owner and reconciles.
So every committed chunk is still on all owners of its epoch, and the arguments for publishing, repair and deletion need no change. A group keeps its sources until three owners have reconciled.

The status is healthy only when they have, and when the audit finds three files of each chunk. An append still needs only two of each inherited chunk.

## Costs and limits

- A publish waits for a silent third owner until it is avoided or dead, as it does for a second.
- A raise that did not fit filled every disk, and lowering the count then freed little, since full nodes kept their groups. The command now measures the nodes' chunks first, and a lowered count returns each group to its first two homes.
- Of two disks that are emptied at once, and restart before they count as dead, the chunks with one copy are not repaired first.
- A drain that would leave two machines is refused. With two machines left already, a drained node stays a source, since no group reaches three reconciled owners: in one trial it was
  still `draining` after 45 s, and `drained` after `set copies 2`.
- Readers prefer the first two owners, so a raised count causes no misses. The third serves only after failures.
- The rule that separates copies is still the strictest one that allows two. A rule that allowed three on two machines could put all three on one. Such a cluster keeps two copies, and its status warns.
- Reconciliation still assumes that only two holders acknowledged a chunk. If all nodes restart while one is dead, the others copy what they have, but wait for it before they count as reconciled.
