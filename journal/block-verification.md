# Block verification

**Problem.** Readers touch up to 32 times more bytes in 4 MiB chunks than they read, and at most 4 times more in
64 KiB blocks (the traces in `benchmarks/traces`). A digest of the whole chunk would force whole-chunk fetches.

**Decision.** A chunk's digest is the keyed BLAKE3 of its length and its block table. The manifest holds only chunk
digests. `agent/transfer.py` is the only path from the network to the cache.

| Option | For | Against |
| --- | --- | --- |
| Block digests in the manifest | No table on the wire | A 64 times larger manifest: 10 GB for 20 TB |
| Bao (BLAKE3's own tree) | Standard | The Python binding does not expose subtree verification |
| Table with every response (chosen) | Stateless; 2 KiB, 3% of a one-block response | |
| Table only if the worker lacks it | Saves at most those 3% | A second cache inside the budget, and a second request form |

**Verify, then copy.** Receiving straight into the slot would save one copy (5.6% of the agent's profile, including
the table update). It was rejected because a hedged request has two responses for one slot, and the slower one could
write unverified bytes into a block that readers already see. The arena only ever received verified bytes, until
[one response at a time](byte-path.md#receiving-into-the-slot) was allowed to write to an unpublished slot.

**Readers.** A hit is a copy between two reads of the slot's generation. Checking the key alone is not enough: a slot
can hold another block during the copy and get the same key back (`tests/unit/test_arena.py`). Pins held by readers
were rejected, since a stopped or killed process would hold slots. The agent does pin a miss until its reader
releases it, but takes the pin back after 2 s, because it serves progress only.

Off x86, and for blocks from the disk tier, the copy is hashed and compared with a seal of key and digest. With the
digest alone, a reader could see a new key beside the old block's bytes and digest, and accept them.
