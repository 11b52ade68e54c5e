# Confirming metadata reads

**Problem.** No checksum covers a record's revision in etcd's database, so one flipped bit could make a replica answer a read wrongly (F354).
Writes were confirmed by a peer already.

| Option | Result |
|---|---|
| The earlier prototype: after the local read, a peer hashes the same range at the same revision | It had passed the known test. By reasoning it is **not enough**: a replica that fails a comparison writes nothing, so its revision lags, and at that revision every peer agrees with it. It also reads in series: 17 to 19 ms instead of 10 to 11 |
| Each peer commits a barrier, and reads its latest copy | Right, but three log entries for each read instead of one. Not built |
| One peer reads its latest copy without a barrier, during the local read | **Chosen** |

The stale read is real: without confirmation, `test_damaged_member_that_has_missed_a_write_does_not_read_the_previous_state` reads an acknowledged key as absent.

**Why no barrier is needed.** A write is acknowledged once two members have the same outcome. If the reader's member has missed it, those two are its peers,
so either has applied it. The peer waits only to reach the reader's revision. Equal digests then confirm the page. If a concurrent write makes them differ, the
reader repeats its read at the peer's revision, which must not precede its own barrier. A replica that both peers contradict alike replaces its copy.

A range is confirmed page by page, so that no peer request grows with the catalog. The second peer is asked after a failure, a contradiction or 0.1 s,
and the one that answers is asked first next time.

**Cost.** `python -m benchmarks.cluster.admission --start-seconds 4 --run-seconds 1 --processes 2 --runs N`, on a new cluster each time, with the builds
alternating. Measured on one machine with 26 shared cores, at a load average of 20 to 29. Admission in ms, for three runs each:

| Runs | Median before | Median after | p99 before | p99 after |
|---|---|---|---|---|
| 40 | 16.7, 15.6, 12.9 | 15.9, 16.9, 13.6 | 31, 19, 23 | 38, 24, 51 |
| 500 | 65.1, 62.3, 55.4 | 61.1, 62.1, 62.3 | 122, 308, 131 | 119, 117, 126 |

The medians differ by less than the runs do. The tail of the light load was higher in all three. Over a network, each read also waits for a round trip to a peer; that was not measured.

A read now needs a peer's Pinch process as well as its etcd, as a write does. With one replica down and another damaged, reads of the damaged records fail.
