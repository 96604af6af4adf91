# The measured performance of release 0.1.0

On one 32-core machine, with three replicas and fsync, Twofold commits 200,000 check-ins a second. Its p99 is 47 to 191 ms over one minute and 354 ms over ten, so it misses the target of 50 ms.
[Benchmarks](../docs/reference/benchmarks.md) gives the method, and [scaling](scale-out.md) the figures for separate machines.

Both machines below are virtual, with 32 AMD EPYC cores, 125 GiB of memory and one virtual disk. Each runs the load generator and all 9 nodes, with
16 row and 32 document shards and default settings. Their hosts have other tenants, which change the CPU cost of the same code by up to 40%.
Every run passed its audit. The commits are `8d58ef4` to `098d3df`, which differ only in start-up code and the `interfaces` workload.

## Latency against load

![Median and 99th percentile latency against the offered rate](latency.svg)

`bin/twofold bench checkin --rate RATE --duration SECONDS --warm-up 45` (30 at 40,000/s), on CPU family 25. Each row is one run.

| Offered/s | Seconds | Committed/s | p50 ms | p99 ms | p99.9 ms | Failed | CPU µs/commit | Notes |
|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 40,000 | 60 | 40,039 | 9 | 28 | 49 | 0 | 524 | A busy host |
| 40,000 | 60 | 39,979 | 8 | 37 | 73 | 0 | 518 | A busy host |
| 40,000 | 60 | 39,976 | 8 | 35 | 69 | 0 | 522 | Directly after a run at 200,000/s; a busy host |
| 40,000 | 60 | 40,000 | 8 | 48 | 119 | 0 | 522 | Directly after a run at 200,000/s |
| 40,000 | 60 | 39,982 | 8 | 60 | 132 | 0 | 521 | Directly after a run at 200,000/s |
| 170,000 | 60 | 169,927 | 19 | 87 | 159 | 0 | 134 | A busy host |
| 200,000 | 60 | 199,907 | 33 | 191 | 336 | 0.03% | 119 | A busy host |
| 200,000 | 60 | 200,017 | 20 | 47 | 144 | 0 | 118 | |
| 200,000 | 60 | 200,048 | 23 | 59 | 101 | 0 | 119 | |
| 200,000 | 600 | 199,192 | 28 | 354 | 692 | 0.36% | 122 | The audit covered 125,862,900 readings |

A busy host kept 0.3 to 0.5 virtual cores waiting on average, against under 0.05 in the other rows. That figure is for a group of consecutive runs, not for each.
In the 600 s run, 520 seconds had a p99 above 50 ms, and the largest node grew from 2,854 to 3,391 MiB. It was not traced, so why it is worse than the short runs is not known.

## Other workloads

`bin/twofold bench WORKLOAD --rate RATE --duration SECONDS`, after 25 to 45 s of warm-up, on CPU family 26. Each row is one run.

| Workload | Offered/s | Seconds | Committed/s | p50 ms | p99 ms | Notes |
|---|--:|--:|--:|--:|--:|---|
| `checkin` | 160,000 | 30 | 159,841 | 22 | 45 | 150 µs of CPU for each commit |
| `checkin --untimed-ids` | 160,000 | 30 | 159,968 | 19 | 32 | 147 µs |
| `checkin --vehicles 20000000` | 160,000 | 30 | 160,084 | 21 | 36 | 156 µs |
| `aged` | 160,000 | 30 | 160,029 | 23 | 62 | 158 µs. The data exceeds the nodes' memory, but fits in the page cache. |
| `hot-depot` | 160,000 | 20 | 159,205 | 27 | 90 | The rest met an empty depot |
| `mixed` | 40,000 | 1,800 | 39,997 | 10 | 21 | p99 of 21 ms in the worst depot |
| `exclusive` | 20,000 | 15 | 19,956 | 16 | 61 | |
| `deadlock` | 40,000 | 20 | 40,013 | 12 | 21 | 256 cycles a second, broken in 21.8 ms at p99 |
| `failover` | 40,000 | 42 | 40,021 | 9 | 32 | A coordinator pauses for 20 s. Locks are free in 604 ms, and every depot keeps all of its goodput. |
| `overload --rate 190000` | 380,000 | 15 | 212,438 | 214 | 614 | 43% refused. The largest node grows from 2,863 to 3,009 MiB. Normal after 1 s. |

Nothing failed except in `overload`. In `mixed`, resident memory from the fifth measured minute to the last was as follows. Each node's log stayed at 1.1 GiB.

| Largest node of a role, MiB | Minute 5 | Minute 30 |
|---|--:|--:|
| Document | 3,819 | 3,854; 4,145 during the audit |
| Row | 2,655 | 2,725 |
| Coordinator | 2,658 | 2,884 |

Coordinator and row nodes were still growing, probably toward the limits of their caches; that was not confirmed.

## Targets

| Subject | Target | Result |
|---|---|---|
| `checkin` | 200,000/s at p99 ≤ 50 ms for 10 minutes | **Missed**: 354 ms, and 0.36% failed. One of three 60 s runs met the limit. |
| `checkin` | 40,000/s at p99 ≤ 15 ms and p99.9 ≤ 50 ms | **Missed**: p99 of 28 to 60 ms |
| A lone check-in | Under 5 ms | **Met**: 3.5 ms at the median, once the nodes are warm |
| An idle cluster | Under 0.5 cores | **Missed**: 0.7 cores after a benchmark, and 1.2 half a minute after a start |
| `mixed` | 40,000/s at p99 ≤ 50 ms in every depot, for 30 minutes | **Met** |
| `aged`, `hot-depot` | 160,000/s at p99 ≤ 50 ms | **Missed**: both keep the rate, at 62 and 90 ms |
| Ten times the vehicles | 160,000/s | **Met** for 30 s |
| Hundreds of millions of ids | 160,000/s | **Not measured** on a cluster beyond the 126 million timed ids of the 600 s run. [A shard with 33 million untimed ids](storage-at-scale.md) takes 2 µs for a lookup. |
| `exclusive` | 40,000/s at p99 ≤ 50 ms | **Missed**: 61 ms at half the rate. Offered 40,000/s, a development run committed 20,600. |
| `deadlock` | Cycles broken in 20 ms at p99; other p99 ≤ 50 ms | **Missed**: 21.8 ms. The other p99 is met. |
| `overload` | Goodput ≥ 90%, flat memory, normal after 2 s | **Met** over 15 s |
| `failover` | Locks free in 1.5 s, goodput ≥ 95% in every depot, no failure | **Met** for the pause. Kills and isolation met it in [earlier runs](failover.md). |
| 9 machines | 40,000/s at p99 ≤ 75 ms | **Met**: 70 ms |
| 9 machines | The `failover` targets when a machine loses power | **Met** on fast machines; **missed** on slow ones when a coordinator is lost |
| 12, 24, 48 machines | 1.7 times the rate for each doubling, at p99 ≤ 100 ms | **Met** from 12 to 24; **missed** on 48, at 122 ms |
| 96 machines | 1,000,000/s at p99 ≤ 100 ms | **Met in one run**, at 99 ms; others had 104 to 127 ms |

The rates on separate machines were measured before storage moved to native memory and the pacing defaults changed.

## Peers and the baseline

Three alternating rounds on the family 25 machine; the first had a busy host. Twofold's runs are the three 60 s runs at 200,000/s above.
[The baseline](baseline.md) ran the same command. Each peer ran the same check-in for 10 s after 10 s of warm-up, on PostgreSQL 18.6
with fsync; their harness is not in this repository.

| System | Committed/s | p99 ms | Twofold's ratio in each round |
|---|--:|--:|--:|
| Twofold | 199,907; 200,017; 200,048 | 191; 47; 59 | |
| Commit `d9b2296`, overloaded | 40,680; 101,014; 128,181 | 9,896; 8,716; 7,406 | 4.9; 2.0; 1.6 |
| Narayana XA on two PostgreSQL, 64 clients | 8,337; 9,350; 8,834 | 14; 12; 13 | 24; 21; 23 |
| ScalarDB 3.20 on two PostgreSQL, 80 clients | 6,107; 7,110; 6,372 | 43; 36; 42 | 33; 28; 31 |
| One PostgreSQL, 128 clients | 30,104; 32,979; 30,721 | 11; 10; 11 | 6.6; 6.1; 6.5 |

The ratios are of throughput, not at equal latency. Twofold's stores are purpose-built and replicated three times. The peers use
unreplicated PostgreSQL, in a closed loop and without the reads.

## Distance to the roofline

| Resource at 200,000/s | Available | Used |
|---|--:|--:|
| CPU for each check-in | 160 µs | 119 µs: coordinators 40, document nodes 36, row nodes 32, generator 11 |
| Disk writes | 1.2 GiB/s, measured on a similar machine | 0.47 GiB/s, or 840 bytes for each check-in and replica, checkpoints included |

The cluster uses 24 of 32 cores, and above 25 its threads queue for a core. [The journal](speed.md) attributes the tail to that and to collector pauses.

## Interfaces and backup

The backup figures come from development runs of earlier commits.

| Subject | Method | Figures |
|---|---|---|
| [Interfaces](interfaces.md) | `bench interfaces --vehicles 100000 --features check_in --duration 16 --warm-up 30`; one run | A single check-in takes 3.5 ms through the Java client, 3.9 by unary gRPC, 4.1 by HTTP and 4.2 in an HTTP batch |
| Large documents | `bench interfaces --vehicles 100000 --duration 36 --warm-up 22`; one run | An append takes 3.2 ms on 1 KB and 3.1 ms on 10 MB; setting a field of 10 MB takes 32 ms |
| [Backup](backup.md) | At 40,000 check-ins a second; three runs with two backups each | A backup takes 12.4 to 15.2 s, and the highest latency around it is 52 to 117 ms |
| [Export and restore](backup.md) | `bin/bench-backup`; three runs, 4,000,400 rows and about 560,000 documents | Export 4.6 to 4.7 s, restore 5.5 to 8.5 s, import 25.4 to 26.8 s |
