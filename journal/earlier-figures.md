# Figures of earlier releases

These were measured on 0.7.0 or earlier, and stood in the manual until 0.8.0. [Performance](../docs/reference/performance.md) has the current ones.

## Scaling

The figures of 24 machines are of 0.6.0, those of growth of 0.1.0, and the others of 0.3.0. All are with three replicas.

### Measured

The [check-in](../docs/reference/workloads.md) on machines of 8 cores, with TLS, default settings and default JVM options on the nodes, without `bin/train`. Each row is one run
after 30 to 60 s of warm-up. Every audit passed. Steal is in cores, for the average server and the worst one.

| Machines | Seconds | Offered a second | Committed a second | Failed | p50 | p99 | Steal |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 24 | 60 | 1,000,000 | 1,000,000 | 0 | 35 ms | 134 ms | 0.4; 2.4 |
| 24 | 300 | 1,000,000 | 993,000 | 0.7% | 41 ms | 639 ms | 0.4; 1.2 |
| 96 | 30 | 1,000,000 | 1,000,000 | 0 | 56 ms | 133 ms | 0.3; 2.6 |
| 96 | 30 | 2,000,000 | 2,000,000 | 0 | 66 ms | 151 ms | 0.4; 2.1 |
| 96 | 30 | 2,500,000 | 2,500,000 | 0 | 68 ms | 153 ms | 0.3; 1.7 |
| 96 | 30 | 3,000,000 | 2,481,000 | 17% | 95 ms | 4.4 s | 0.3; 1.0 |
| 96 | 30 | 3,000,000 | 2,427,000 | 19% | 92 ms | 4.7 s | 0.3; 1.4 |

Both targets are missed: 1,000,000 a second on 24 machines and 3,000,000 on 96, each at a p99 of 100 ms.

| Machines | Coordinator + row + document | Their shards | Vehicles | Generator machines | Commit |
|--:|---|---|--:|--:|---|
| 24 | 9 + 6 + 9 | 36, 36, 36 | 5,000,000 | 5 | `78a6603e` |
| 96 | 36 + 30 + 30 | 144, 120, 120 | 20,000,000 | 15 | `a43394cc` |

The machines are shared virtual machines, on which one single-threaded loop took 35 to 123 ms. Their network is tunnelled and uses their own cores. The median
round trip is 2.4 to 2.7 ms when idle and 2.7 to 4.1 ms under load, when its p99 is 14 to 32 ms.

### What limits it

**Hops set the median.** A node shares `frames_per_second` among its peers, so a vote takes 16 to 24 ms on 24 machines and 28 to 36 ms on 96. The average server
uses half of its cores.

**Busy documents set the tail.** At the highest sustained rates 7 to 9% of check-ins wait for a lock, mostly for the previous check-in of the same vehicle. So p99 is
at least twice the median.

**A machine that loses a core or two to steal disturbs its triple.** It hands shards to the other two, and they move back and forth. On 24 machines, the p99 of calm seconds was 55 to 100 ms.
Bursts of steal caused backlogs of 18 s and more, also with those moves turned off.

**Lock waits appear to cap 96 machines.** At 3,000,000 a second there are 490,000 waits a second. A central deadlock detector received them in these runs, and its
hosts stalled for up to 2.7 s. [Probes](../docs/internals/lock-queues.md#deadlocks) have replaced it, and were not measured at this size.

### Faults

Nine machines of 4 cores with TLS, default settings and [`bin/train`](../docs/operations/cluster.md#deploy), at 100,000 check-ins a second. There is one run on each of two sets of machines, the second of them slower. Without a fault
p50 is 25 and 35 ms, and the coordinator machines are 55 to 70% busy. Faults last 4 s and begin 11 to 20 s apart.

A cell has, for each set, the number of seconds in which under 95% of the check-ins committed within 250 ms, including the node's return. No check-in failed, and both audits passed. The target is 2 s.

| One machine | Coordinator | Row | Document |
|---|--:|--:|--:|
| Loses power | 1; 1 | 3; 1 | 1; 1 |
| Has 150 ms of delay | 2; 2 | 2; 3 | 2; 2 |
| Is capped at 30 Mbit/s | 2; 4 | 3; 2 | 2; 4 |
| Is cut from the coordinators, or a coordinator from the stores | 2; 4 | 2; 2 | 2; 3 |
| Pauses (first set only) | 1 | 1 | 1 |
| Has a disk of 20 operations a second (first set only) | 1 | 1 | 1 |

Other runs on the first set, none with a failed check-in:

| Event | Result |
|---|---|
| A rolling restart of seven nodes, 12 s apart | 1 s under 95% in all. A node leads its shards again 8 to 13 s after its start. |
| A coordinator restarts with an empty disk after 11,000,000 check-ins | It has all snapshots after 15 s; 6 s under 95% |
| The same at 40,000 a second with three feed readers | It has all snapshots after 24 s; 1 s under 95% |

After all nine lose power, check-ins time out or are refused until the cluster has compiled its code and drained the backlog. The target is a goodput of 95% within 10 s of the processes' start.
The first set took 9.1 to 9.3 s in three power losses. The second, whose document machines stay saturated while they compile, misses it: 19 s, 20 s and over 23 s.


### Growth under load

A cluster of 4-core machines with TLS, 24 shards for each role and 2,000,000 vehicles [grows](../docs/operations/cluster.md#add-nodes) from 9 machines
to 18, with just-started nodes, which moves 36 shards. At 80,000 check-ins a second it settles after 62 s, none of 8,000,000 fails, and the
run's p99 is 248 ms. That is one run on fast machines; slow ones are near their limit at that rate, so add machines while the cluster has
spare capacity.

The rates before and after a growth, with 5 GiB heaps. Each is one run of 30 s, and a p99 is the higher of two generators'.

| Machines | Offered a second | Committed a second | Failed | p99 |
|---|--:|--:|--:|--:|
| 9 | 120,000 | 120,000 | 0 | 137 ms |
| 9 | 180,000 | 180,000 | 0 | 244 ms |
| 18 | 180,000 | 180,000 | 0 | 137 ms |
| 18, first growth | 220,000 | 202,000 | 6% | 5.4 s |
| 18, second growth | 220,000 | 220,000 | 0 | 121 ms |

## Rebuilds

On one machine with 32 cores and one disk, nine nodes with 2 GiB heaps were loaded by `bench aged --vehicles 2000000`. A document node was emptied, and started during `bench checkin --rate 40000 --vehicles 200000 --duration 15`.

| Six runs | Range |
|---|---|
| Its 1.8 GB in 32 shards arrived in | 4.2 to 5.0 s, which is 366 to 442 MB/s |
| From `local start` until `cluster wait` returned | 12 to 14 s |
| p99 of the 15 s | 57 to 65 ms, without a failure |
| p99 of the worst second | 96 to 140 ms, against about 20 ms before and after |

The leader logs each transfer's bytes, duration and pauses. Larger replicas and separate machines were not measured.

## Checks

[The journal](independent-check.md#release-060) has the method, all runs and the bugs that they found. Each ran with all nodes on one machine.
Unless a row names a release, it ran on a late commit of 0.6.0.

| Check | Result |
|---|---|
| 20,000 simulator seeds | No wrong answer. In one, [expiry was late](simulator.md#the-seeds-of-060). |
| A separate client and checker, on the built-in stores | No violation in 21,828 transactions under 13 faults and 13 splits |
| The same on PostgreSQL and MongoDB | No violation in 9,858 transactions under 10 faults and 8 splits |
| Races for unique values and parent rows | No violation in 4,592 races under 50 faults and 16 splits |
| Cycles of attachment, writes and detachment, on PostgreSQL and MongoDB | No violation in 7,984 commits under 30 kills |
| Partial upgrades of 0.5.0, a rollback and the finalization, under load | All 15,679 commits are whole |
| Upgrades of loaded clusters, backups and exports of 0.1.0, 0.2.0 and 0.3.0, to 0.4.0 | All 6 clusters and 24 restores or imports are intact |

| Rare path | Seeds that reached it, of 13,200 on `9b7b1b20` |
|---|--:|
| An attempt was presumed aborted | 11,837 |
| A participant inherited an intent | 9,870 |
| A coordinator inherited a commit | 8,450 |
| An id expired | 5,777 |
| A Raft log was truncated | 5,326 |
| A disk came back old or empty | 3,183 |
| A shard's voters changed | 2,648 |
| A snapshot was installed | 2,407 |
| A recovering replica refused a vote below its floor | 459 |
| A damaged checkpoint was quarantined | 419 |

## Indexes

Three runs of `bin/twofold bench WORKLOAD --rate 40000 --duration 15` on `479c4ee2`, with 2,000,000 rows in 16 shards on one 32-core machine:

| Workload | Result | The check-in's p99 |
|---|---|---|
| `index-lookup --warm-up 25` | 20,000 lookups a second at a p99 of 34, 30 and 27 ms | 29, 22 and 20 ms |
| `index-build --warm-up 15` | Each build takes 8 to 9 s | 39, 48 and 37 ms |

## Indexes on documents

Three runs of `bin/twofold bench WORKLOAD --rate 40000 --duration 15 --warm-up 15` on `75bf5bd7`, with 2,000,000 trips in the built-in store on one 32-core machine:

| Workload | Result | The check-in's p99 |
|---|---|---|
| `document-lookup` | 1,000 lookups a second, of 20 trips each: a median of 20, 17 and 17 ms, and a p99 of 30, 27 and 27 ms | 15, 15 and 14 ms |
| `document-index-build` | Each build takes 5 to 6 s | 29, 30 and 31 ms |

## Backups

On one 32-core AMD EPYC with the default 9 nodes, 4,000,400 rows and about 500,000 documents, over
three runs. `bin/bench-backup` runs these steps and audits the export.

| Step | Result |
|---|---|
| Backup at 40,000 check-ins/s | 12 to 15 s; no failed transaction; highest latency 52 to 117 ms |
| Export | 4.7 s |
| Restore to other shard counts | 5.5 to 8.5 s |
| Import of the export | 25 to 27 s |

On a cluster close to its capacity, latency after the cut has reached 565 ms.

## The archive

These are single runs of three nodes with one replica, which shared four cores of an AMD EPYC and one disk with the load and the store:

| Step | Directory | SeaweedFS on the same cores |
|---|--:|--:|
| First bases, 423 MB | 1.1 s | 5.1 s |
| Their restore, with the command's start of 1.1 s | 2.5 s | 3.9 s |
| Replay of 567 MB of log, about 2,100,000 check-ins | 6.2 s | |
| The uploads' share of the nodes' CPU time, at 30,000 and 55,000 check-ins/s | 1.9%, 1.5% | |
