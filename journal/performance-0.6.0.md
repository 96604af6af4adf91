# The figures of 0.6.0

On one 32-core machine, with the built-in stores, three replicas and fsync, Twofold commits 40,000 check-ins a second at a p99 of 13 to 18 ms, and saturates at about 340,000.
[Benchmarks](../docs/reference/benchmarks.md) gives the method, and [scaling](../docs/operations/scaling.md) the figures for separate machines.

The machine is virtual, with AMD EPYC cores, and runs the load generator and all nodes. Unless a section says otherwise, the commit is `f67afbed` (0.6.0), and settings and warm-up are the defaults.
A cell lists all its runs in order. Steal is in core-seconds of the measured window. Every audit passed.

## The check-in

`bin/twofold bench checkin --rate RATE --duration 15`, alternating with release 0.4.0:

| Offered/s | Release | Failed | p50 ms | p99 ms | p99.9 ms | Cores | Steal |
|--:|---|---|---|---|---|---|---|
| 40,000 | 0.6.0 | 0 | 7.6, 7.6, 6.4 | 18, 16, 13 | 26, 24, 17 | 9.5, 9.9, 9.1 | Under 1 |
| 40,000 | 0.4.0 | 0 | 7.4, 6.3, 6.1 | 18, 12, 12 | 36, 17, 18 | 10.0, 9.1, 9.0 | Under 1 |
| 350,000 | 0.6.0 | 0, 2.9%, 5.0% | 18, 39, 143 | 39, 827, 1,262 | 64, 1,974, 2,195 | 22.7, 25.0, 25.9 | Under 1 |
| 350,000 | 0.4.0 | 0 | 32, 20, 20 | 150, 46, 49 | 322, 71, 65 | 23.4, 20.2, 19.8 | Under 1 |

**At 350,000/s, 0.6.0 was slower than 0.4.0 in two runs of three**, and committed 344,000 and 336,000 a second in those. The cause is not known.
[The journal](compilation-units.md#results) has single runs on other hosts.

## Other workloads

Single runs of `bin/twofold bench`, for 15 s unless the row says otherwise:

| Workload | Offered/s | Failed | p50 ms | p99 ms | Cores | Steal |
|---|--:|---|--:|--:|--:|--:|
| `checkin` | 400,000 | 1.9% | 123 | 1,466 | 26.0 | 1 |
| `overload --rate 300000 --warm-up 25 --duration 10` | 600,000 | 44%; 333,000/s committed | 219 | 3,850 | 26.6 | 0 |
| `checkin --replicas 5` | 200,000 | 0 | 22 | 72 | 22.1 | 0 |
| `conditional` | 200,000 | 0 | 26 | 68 | 16.0 | 0 |
| `exclusive`, three runs | 40,000 | 0, 32%, 0 | 13, 3,539, 14 | 78, 9,896, 104 | 16.3, 17.3, 17.2 | 0, **83**, 3 |
| `soak --duration 150` | 200,000 | 0 | 22 | 176 | 22.4 | **49** |

In the thirds of `soak`, p99 was 198, 174 and 143 ms, memory 27.3, 28.4 and 28.6 GB, and disk use 7.3, 8.0 and 8.1 GB.
`stored_bytes_per_commit` was 644 for three replicas, with a retention of 20 s; that includes expired data which awaits compaction.

## Scoped tokens

Three nodes from `init`, with TLS and eight cores each, served 40,000/s in alternating runs of 10 s, with 400,000 vehicles. `bench` creates tables, which a scoped token cannot,
so a small program ran its `checkin` with one client for the schema and another for the transactions. Nothing failed, and there was no steal.

| `write` token | Nodes' CPU for a check-in, µs | p99 ms |
|---|---|---|
| Unscoped | 98, 95, 94 | 20, 20, 21 |
| Scoped to nine tables and three collections | 94, 109, 89 | 19, 19, 18 |

## Faults

| `bin/twofold bench` | Commit | Result | Steal |
|---|---|---|---|
| `outage --fault pause --rate 40000 --duration 24` | `f67afbed` | Normal after 4.0, 5.3, 3.7 s; ids resolved in 0.4 s; no backlog after 8.8, 7.5, 9.4 s | 26, 65, 14 |
| The same, between the last two | 0.5.0 | 5.2, 0.2 and 8.2 s | 5 |
| `failover --fault kill --rate 200000 --duration 24` | `f67afbed` | Locks free in 1.2 s; the slowest check-in took 1.4 s; none failed | 2 |
| `failover --sites 2,60,60 --replicas 5 --fault-zone a --rate 40000 --vehicles 1000000` | `1a12a0c7` | 2.2 s; none failed | |

In each `outage` run, 100,000 to 131,000 check-ins count as failed, since the pause alone lasts the 10 s that define a failure. [The journal](failover.md#where-the-time-went-in-050) has worse runs of earlier commits.

## Maintenance

One run of `bench maintenance --rate 40000 --duration 28`, with five replicas and 2 core-seconds of steal in 6 minutes. None of 10 million check-ins failed.
The restore took 30 s and lacked the last 2.9 s, which were redelivered before the audit.

| Event | Seconds | Within 1 s | p99 ms | Maximum ms |
|---|--:|--:|--:|--:|
| None | 28 | 99.994% | 52 | 1,327 |
| Rolling restart | 140 | 100% | 100 | 827 |
| More nodes | 41 | 100% | 134 | 672 |
| Three splits | 3 | 100% | 260 | 449 |
| Replaced disk | 11 | 100% | 42 | 379 |
| Two nodes lost; their return | 10; 11 | 100% | 139; 194 | 354; 582 |
| A zone cut off; its return | 10; 5 | 99.81%; 100% | 506; 151 | 1,319; 220 |

Two single runs at 100,000/s, with the feed and the archive, are of `1a12a0c7`, which still [stalled at each restore point](archive-latency.md). No check-in failed.

| Event | Seconds | Latency | Steal |
|---|--:|---|--:|
| An upgrade from 0.5.0 (`--previous-release DIR --events upgrade --replicas 3`) | 171 | 99.69% within 1 s; maximum 3.6 s | 29 |
| Doubling all 57 shards | 51 | p99 586 ms; maximum 2.5 s | 3 |

## External databases, and peers

One run of 15 s each, in turn. Twofold ran `checkin --rate 40000` on the servers of `bin/databases start`, with a flush lag under 0.5 s.
The peers ran unreplicated, in a closed loop and without the reads. Their steal covers their set-up too.

| System | Stores | Committed/s | p50 ms | p99 ms | Cores | Steal |
|---|---|--:|--:|--:|--:|--:|
| Twofold | PostgreSQL 15 and MongoDB | 40,027 | 13 | 30 | 12.2, and 6.6 in the stores | 0 |
| Narayana XA, 64 clients | Two PostgreSQL 18 servers | 7,347 | 8 | 17 | 14.7 | **30** |
| ScalarDB, 48 clients | The same | 5,605 | 7 | 25 | 20.7 | **49** |

That is 5.4 and 7.1 times their throughput, at a higher p99. [The journal](performance-0.1.0.md) has the comparisons of 0.1.0, with the built-in stores.

## Targets

A target is met only if it holds in three runs of three, each of its stated duration. Rates are check-ins a second. [The figures of 0.5.0](performance-0.5.0.md) are given where 0.6.0 has none.

| Target | Verdict | Measured |
|---|---|---|
| 40,000/s at p99 ≤ 10 ms on 7 cores | **Missed** | 13 to 18 ms on 9.1 to 9.9 cores |
| 400,000/s for 5 minutes at p99 ≤ 50 ms | **Missed** | 1,466 ms over 15 s |
| `overload`: 500,000/s | **Missed** | 333,000/s |
| Five replicas: 200,000/s at p99 ≤ 50 ms | **Missed** | 72 ms |
| `soak`: 200,000/s for 8 minutes at p99 ≤ 50 ms, with level memory and disk use | **Missed** | 176 ms over 150 s, with steal |
| `exclusive`: 40,000/s at p99 ≤ 100 ms | **Missed** | Held in one run of three |
| `conditional`: 200,000/s at p99 ≤ 50 ms | **Missed** | 68 ms |
| `hot-row`: 40,000/s at p99 ≤ 100 ms | Not measured | 0.5.0: 19 ms in one run |
| `failover` at 200,000/s: 1 s for each role | **Missed** | 1.2 s for a coordinator; 2.6 s at `1a12a0c7` |
| After a pause: normal in 2 s | **Missed** | 3.7 to 5.3 s |
| After a pause: ids resolved in 2 s, no backlog in 10 s | Met | 0.4 s; 7.5 to 9.4 s |
| After a kill: the same in 10, 6 and 20 s | Not measured | 0.5.0: 16.5, 6.6 and 21.7 s |
| 20,000 [index lookups](../docs/guide/indexes.md#costs) a second at p99 ≤ 20 ms | Not measured | 0.5.0: 27 to 34 ms |
| [A driver's trips](../docs/guide/document-indexes.md#costs) among 2,000,000 in 20 ms | **Missed** | p50 17 to 20 ms; p99 27 to 30 ms |
| An index build beside 40,000/s at p99 ≤ 50 ms | Met | 29 to 31 ms for documents; 0.5.0: 37 to 48 ms for rows |
| A scoped token is as fast as an unscoped one | Met | No difference beyond the spread |
| The archive and expiry each cost at most 5% of the highest rate | Not measured | |
| `aged`: 100,000/s with data at ten times the caches | Not measured | |
| [Backup and restore](../docs/operations/archive.md) at 350 MB/s; replay at 1,000,000/s | Not measured | |
| A [rebuild](../docs/internals/transfers.md#speed) at 350 MB/s, beside 40,000/s at p99 ≤ 50 ms | Not measured | 0.5.0: 366 to 442 MB/s at 57 to 65 ms |
| 60 [stored bytes](../docs/operations/sizing.md#disks) for a check-in | **Missed** | 90 in recent files; 50 once compacted, with long trips |
| A split pauses for 250 ms | **Missed** | Up to 0.7 s on four cores |
| PostgreSQL and MongoDB, for 5 minutes: 40,000/s at p99 ≤ 25 ms | **Missed** | 30 ms over 15 s |
| The same: 60,000/s at 50 ms | Not measured | 0.5.0: 1,589 ms over 15 s |
| The same with `aged`, or with a document node killed | Not measured | |
| An overloaded MongoDB commits 90% of its highest rate | **Missed** | About 70%, then less, in [one run](database-overload.md#on-32-cores) |
| `maintenance` on 15 machines at 100,000/s: 99.99% within 1 s; 2 s for a lost site | Not measured | On one machine at 40,000/s: 100%; 2.2 s |
| [24 machines](../docs/operations/scaling.md#measured): 1,000,000/s for 5 minutes at p99 ≤ 100 ms | **Missed** | 639 ms, and 0.7% failed |
| 96 machines: 3,000,000/s at p99 ≤ 100 ms | Not measured | 0.3.0: 2,500,000/s at 153 ms |
