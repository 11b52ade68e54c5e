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

The migration runs when a holder is dead or draining, a home returns or changes, or the group gains a fifth source. When it settles, a full
home stays a source. [Migrations beside a full node](#migrations-beside-a-full-node) has what is then copied.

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

## Migrations beside a full node

The first design deadlocked under each of the runbook's remedies (F499 to F504). It settled a group only when `copy_count` *owners* had all of it, but beside a full
node the owners are substitutes. They copied whole groups, filled, and made further substitutes. And a node deleted nothing before its pass ended, or after one refusal.

The invariant: if the data fits on the live disks with the reserve, every migration ends, and no step takes a needed copy from a chunk.

Owners now only say where writes go. In a group with a full holder, `model/migration.py` decides for each chunk, from the set of holders that have it:

1. A home with space copies everything. Any other owner copies a chunk only if it lacks a copy, and the first such owner suffices. Dead and draining holders do not count.
2. Each owner *surveys* the group: it lists all holders, copies its part, and finds the sources without which no chunk loses a copy. It repeats that at growing intervals.
3. The monitor drops those sources and defers the group, if every counted holder still has the incarnation that it had when it was listed.
4. A former holder deletes in a queue of its own, each chunk once holders in `copy_count` partitions have hashed it. It sends a chunk only if they have not, and goes on after a refusal.
5. Among full nodes, a home precedes a substitute as the owner, since only a source can be dropped. A cancelled drain gives the node the groups that it still holds.

Groups without a full holder migrate as before. "Two holders have acknowledged each committed chunk" still holds: the survey has listed it on two that stay, in a union that
`is_union_complete` accepts, and later writes go to the owners, which stay. A holder deletes nothing, so no listing can miss a chunk that moves.

| Option | Result |
|---|---|
| Make the homes the owners during a migration, full or not | One small full disk would fail publishes for the days of a growth. Not built |
| Settle once the homes have the whole group, as the report suggested | A full home must first copy what bypassed it, and gains space only when another group settles, which needs another full home: a cycle. Not built |
| Let a source delete each chunk as soon as the homes have it | Needs less free space than a group, but a listing, an audit or a read can then miss a chunk that moves between two of its requests. Not built |
| Each source attests that it is redundant | A dead one cannot. Not built |
| **A survey by the owners** | Chosen |

Simulated (`tests/support/disk_simulation.py`, around the real placement, plan and thresholds), with growth, a lost and replaced disk, a cancelled drain and a replaced node, 2 and 3 copies,
equal and unequal disks, and the thresholds of 400 MiB and 5 TB:

| Nodes; disks filled to | Cases | With a migration that does not end, a missing copy, or a refused publish |
|---|---|---|
| 2, 4, 6; 85% and until a publish fails | 160 | 26, in all of which the data needs at least 97.9% of the disks, so it does not fit with the reserve |
| 3, 5, 16; 70% and 93% | 192 | 3, all at 93% of 400 MiB. The migrations end, but a node that has been full stays so until 8% is free |
| The 32 cases of the test | 32 | None. 11 fail if owners copy whole groups, with the rest of the design kept |

The simulation has no races, and the real listing and deleting are tested only by `tests/faults/test_full_disks.py`.

What remains: a full home keeps the part of a group that it had copied, at most 4 groups for each node. And two full nodes that each hold chunks of the other's groups do not exchange them until one has space.
A survey lists every file of its group on each holder, where an ordinary pass compares digests. It has no result if a chunk arrives between two of its listings, so continuous publishing may delay it; that was not measured.

A model that had not written the change ran 25 minutes of random changes on real nodes at 84 to 97%, and two loads with 27 faults. No chunk lacked a copy, and no migration stalled. All of those disks had one size.

## Starting on a full disk

`identity.json` is written at the first probe that finds space. Until a node has had that file, its absence is no sign of an unmounted disk.
A node that cannot even create its directories has nothing to serve, so it logs the error and tries again instead of exiting.

## Costs

- Publishing a stored chunk again, in a group of the full node, sends it to the substitute: also three copies.
- A read may first ask a holder that lacks the chunk, which costs a round trip. That answer is a 503, so a lost chunk fails a run only at its stall timeout.
- A disk that is too small for its share stays full. It needs a drain, more nodes, or placement by capacity.

## Extending it

Placement by capacity changes only `_assign_homes`: a changed home ends the deferral, and the existing migration moves the group.
A slow node, or one that a publisher cannot reach, needs another reason for `_assign_owners` to take a member last and for `_can_defer_migration` to keep it as a source,
and a way to report it. The publisher, the reconciler and the readers know only owners, sources and `is_deferred`.
