# Full disks

## Problem

Six nodes, five with 400 MiB and one with 100 MiB, each in its own network namespace. At 9fa215b, the sixth publish of 64 MiB failed when
the cluster was 36% full, and `cluster status --check` passed. After another node's death, the full node was chosen as a substitute, and 45 s
later 8 chunks had one copy, with 971 MiB free. With this design the same script publishes all six, the check fails and names the node,
and no chunk has one copy.

## Options

Only the last was built. The others fail by argument.

| Option | Result |
|---|---|
| The publisher writes to any third node, as with Swift's handoffs | No reader, audit or repair looks there. Killing the other owner makes an acknowledged chunk unreadable |
| Treat a full node as dead or draining | Its whole disk is copied to nodes that are probably nearly full too. It then deletes its copies, has space, gets its groups back and fills again, for ever |
| The same, but it keeps its copies | No loop, but a third copy of a whole disk, just when space is short |
| Move some of its homes away, as Ceph's reweighting does | This is placement by capacity, and prevents a full disk. It does not handle one: until the move ends, the node must take writes |
| **Replace it as an owner, keep it as a source, and defer the migration** | Chosen. Nothing is copied, and the state is one that every component already handles: a migration in progress |

## The design

1. A node's heartbeat says `full` (under the reserve, or a write was refused), `ample` (twice the reserve and 16 MiB), or `low`.
   The monitor sets `Member.is_full` on `full`, clears it on `ample`, and keeps it otherwise, so the hysteresis survives restarts.
2. The balancer takes full nodes last. A full owner becomes a source, and a substitute in another partition an owner. If there is none, it stays.
3. `Group.is_deferred` records that the owners have changed for no other reason. New owners then skip the pull of the whole group.
   They still pull chunks with one copy, after a restart, on an audit's request, and every hour.
4. A publisher that is refused waits for the next placement. It fails if it is refused by an owner that the placement knows to be full.

The migration runs when a holder is dead or draining, a home returns or changes, or the group has more than 4 sources. When it settles, a full
home stays a source.

## The argument

The invariant of [repair](repair.md#the-argument) is that two *holders* have acknowledged each committed chunk. Nothing here weakens it.

- **Writes.** A version still commits only when both owners of the commit's epoch have confirmed each chunk ([publishing](publishing.md)).
  A substitute is an owner in the placement before any publisher writes to it, so the map that readers get names every copy that counts.
  Chunks that the full node took earlier in the same publish are confirmed on the substitute, and so sent again.
- **Deferring** only omits copying. A migration of any duration was already safe, since sources leave only after both owners have reconciled.
- **Deleting.** A node deletes surplus copies only of groups that it does not hold, and a source is a holder. Garbage collection sweeps every live
  member, whatever it holds.
- **Keeping a source** after the owners have reconciled adds a holder. A holder that is silent or damaged can only make `is_union_complete` false.
- **Reading.** The map lists the older owner, the sources and the newer owner. Only a reconciled owner says "absent".
- **Health.** A group with sources counts as replicated while all holders answer and none is damaged, and the audit counts the files on all holders.
- **A damaged full node** must see every chunk on two holders before it counts again, and may have no room to pull one. It then asks the other holders to
  make the copy. The audit would ask too, but not for garbage, which would have left the group under-replicated for good.

A wrong `is_full` or `is_deferred` therefore costs traffic or space, never a chunk.

**No flapping.** A node stops being full only when it gains space. It deletes nothing in a deferred group, and nothing at all in its home groups, so
it gains space only from an operator, from `gc`, or from the end of a migration that a death, a return or an operator began. After a return it copies what it
missed, and may fill again: that is one cycle for each gain. This is an argument about causes and no proof of termination: the return of one node
can release a full substitute, which then returns too.

## Wrong guesses

- *A settled migration may drop a full home.* On paper, two small disks that share groups then take turns for ever: each one's return empties the other.
- *Whether to defer follows from the group's epochs.* "No home has become an owner since `move_epoch`" stays false after a repair that keeps a full source, and
  resetting `move_epoch` would let the audit count two copies in one failure domain. So the placement records it.
- *Free bytes show that there is space.* A refused batch deletes its temporary files, and quotas and inodes do not show at all. So a refusal holds until a trial allocation succeeds.
- *One trial file is enough.* With 64 inodes, the trial succeeded and the next batch failed: two epochs within 4 s in
  `test_node_without_free_inodes_is_full`. The trial now has the bytes and the file count of two batches.
- *The order of a repair does not matter.* Both new owners of a group copy what the full node has, though one copy would do. With 100 MiB on four nodes, one full, one dead
  and two of 92 MiB, those third copies took the space, and chunks still had one copy after 120 s. The older owner now copies such groups last, and the same test took 13 to 16 s.

## Measured

On one busy machine, over loopback and on tmpfs.

- All 19 fault tests of the first commit fail at 9fa215b. The random one also passed 30 rounds with each of seeds 1 and 2.
- A handle's read of a 200 kB file without prefetch, on 4 nodes, as the mean of 200 in each of three runs. A real network adds a round trip to each miss, which this does not show.

| Full nodes | Published before any was full | Published after |
|---|---|---|
| 0 | 2.15, 2.18, 2.31 ms | |
| 1 | 2.22, 2.21, 2.48 ms | 2.11, 2.04, 2.02 ms |
| 2 | 2.97, 2.64, 2.30 ms | 2.12, 2.36, 2.38 ms |

## Starting on a full disk

`identity.json` is written at the first probe that finds space. Until a node has had that file, its absence is no sign of an unmounted disk.
A node that cannot even create its directories has nothing to serve, so it logs the error and tries again instead of exiting.

## Costs

- A dead node's group whose other holder is full gets two new owners, and both copy all of it: three copies until the full node has space.
- Publishing a stored chunk again, in a group of the full node, sends it to the substitute: also three copies.
- If the nodes with space cannot hold those, the groups stay under-replicated in the status, although the audit finds two copies.
- A read may first ask a holder that lacks the chunk, which costs a round trip. That answer is a 503, so a lost chunk fails a run only at its stall timeout.
- A disk that is too small for its share stays full. It needs a drain, more nodes, or placement by capacity.

## Extending it

Placement by capacity changes only `_assign_homes`: a changed home ends the deferral, and the existing migration moves the group.
A slow node, or one that a publisher cannot reach, needs another reason for `_assign_owners` to take a member last and for `_can_defer_migration` to keep it as a source,
and a way to report it. The publisher, the reconciler and the readers know only owners, sources and `is_deferred`.
