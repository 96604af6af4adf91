# Speed on one machine

The goal was 200,000 check-ins a second at p99 ≤ 50 ms on 32 cores, which allows 160 µs of CPU for each. The figures here are
single exploratory runs of 8 to 70 s, most of them on a machine with other load. They show directions, not
ratios. The measured results are in `docs/reference/performance.md`.

## The budget, and the wrong guess

On paper a check-in is 16 small messages and 45 hash table updates, about 30 µs. The first profile showed 220 µs at 90,000/s.
A pointer-chasing test explained it: on this virtual machine a load costs 5 ns from a 512 KiB array and 160 to 250 ns from
anything of 8 MiB or more. There is no usable third-level cache, and a thread allocates enough in one round trip to flush the
second. Every object that is revisited after a network hop is a miss, so cost follows the number of objects, not of instructions.

| CPU for each check-in, µs | First profile, 90,000/s | Tuned, 200,000/s |
|---|--:|--:|
| Event loops | 89 | 48 |
| gRPC threads of the nodes | 22 | 10 |
| Client and load generator | 30 | 11 |
| Network threads | 16 | 8 |
| Log writers | 13 | 7 |
| Checkpoints and disk reads | 23 | 10 |
| JIT compilers, collector, others | 27 | 2 |

Part of that gain is only the higher rate, since wake-ups and syncs cost about six cores at any load above 40,000/s.

## What helped

| Change | Problem | Effect |
|---|---|---|
| Admission queue at the coordinator, and ticks that visit only old attempts | Above capacity each tick walked every attempt, which slowed the loop and let more pile up. 150,000/s offered gave 49,000/s. | With the participants' equal fix and a client limit of 65,536 requests, goodput under overload stayed near 150,000/s. Not measured apart. |
| A fixed young generation | With a 20 ms pause target, G1 answered a backlog by shrinking the young generation. The survivors are the requests in flight, so pauses stayed 50 to 70 ms long and came several times a second. | With the next row, pauses at 150,000/s were 8 to 25 ms, and one every few seconds. |
| Memtable slabs of one G1 region | Smaller slabs were copied twice on their way to the old generation. | A young collection copies 4 to 35 MiB. |
| Idle scheduling policy for background threads | Threads spent as long in run queues as on a core, with a third of the cores idle. | Switched on and off in one run at 200,000/s: median of the per-second p99 69 and 85 ms off, 45 and 42 ms on. That run included the JIT compiler, which was nearly done. |
| Pacing loops by their load | A fixed batch interval is too long at 40,000/s or too short at 200,000/s. A check-in passes 23 paced stages. | At 150,000/s, an upper limit of 2.5 ms instead of 1.2 ms saved 4% of CPU and raised p50 from 31 to 43 ms. |
| Parallel collector in the load generator | ZGC's barriers and small pages. | 16 to 14 µs. |
| Direct wire encoding, bulk apply with overlapped misses | Object trees crossed threads; each table update was two misses in sequence. | See the entries on the client and on storage. |
| One `Round` for a set of requests, shared `ShardId` instances | A response chased about nine pointers. | Not measured apart. |

## What did not

- **Pinning each loop to a core** left CPU for each check-in unchanged (76 against 72 µs) and cut throughput by almost half.
- **ZGC and generational Shenandoah** in the nodes saturated at 135,000/s and 121,000/s, against 184,000/s for G1. Barriers and lost
  locality cost more than the pauses. The parallel collector equalled G1, but its full collections would stop a node for too long.
- **Short scheduler slices** for the network and log threads halved their waits and moved p50 by about 1 ms, and p99 not at all.
- **The idle policy for the JIT compiler** starved it as soon as anything else ran, and the nodes stayed on slow code for a minute.
- **Two loops for each node instead of three** used the same CPU.
- **A 6 GiB heap** makes pauses three times rarer and added about 5% of capacity, but a node should fit in 4 GiB.

## The best run did not repeat

The run that compared scheduling policies committed 200,000/s for 68 s at 99 µs each, with an overall p99 of 95 ms, and it is the source of
the tuned column above. Later runs cost 124 µs and had a p99 of 528 ms. Two commits in between were suspected. The likelier cause is the host:
on one virtual machine, one build later cost 96 µs in some minutes, and nearly the same code 130 to 140 µs in others. The pointer-chasing test moved with it,
from 180 to between 225 and 255 ns. So from here on a change was switched on and off within one run, or given to one node of three.

## Looking for the tail instead of the mean

The guess had been that the tail came from thread wake-ups. A trace of every sync, loop iteration and collector pause above 4 ms, merged
over all nodes, showed five other causes. The idle scheduling policy in the table above is [gone again](storage-at-scale.md).

| Cause | Evidence | Change | Effect alone |
|---|---|---|---|
| A new log segment was written whole and synced once | All nine logs stalled together for 20 to 110 ms | Sync each 256 KiB | Nine syncing threads beside 150 MB/s of such writes were stalled for 7.4% of the time before and 0% after. At 40,000/s, a typical second's p99 went from about 27 to 13 ms. |
| Memtables on the heap | Extra pauses of 8 to 19 ms, several a second | [Native memory](storage-at-scale.md), and 70% of a 2 GiB heap for the young generation | Those pauses are gone. The largest node went from 3,840 to 3,060 MiB. |
| Deadlock reports under a backlog | A fifth of the document loops' time, which lengthened the backlog | The interval grows with the contended locks | 8% of those loops in a later saturated run |
| Netty's timer spins for the last 0.5 ms before a deadline | 0.3 cores in `select` on the coordinators | Poll by a JDK timer. A node with few streams does not poll. | Within the noise of whole runs |
| A row loop that leads two shards | It ran 60% of the time and waited for a core in the rest, and its iterations grew from 14 to 48 ms | Six loops on row nodes, four on the others | At 190,000/s, p99 101 ms with four row loops and 54 ms with six, one run each |

Pacing, switched within one run at 190,000/s for 7 s each. The figures are the range of the seconds' p99, with three loops a node:

| Loop, network and sync interval, µs | p50 ms | p99 ms | Cores | Threads waiting for a core |
|---|--:|--:|--:|--:|
| 1,500, 400, 1,000 (chosen), twice | 25 to 29 | 38 to 78 | 24.1, 21.7 | 10.8, 7.5 |
| 2,500, 700, 2,000 | 34 to 37 | 52 to 65 | 22.7 | 5.7 |
| The first, with each node confined to 3 or 4 cores, twice | 24 to 27 | 40 to 113 | 22.1, 22.3 | 8.5, 9.0 |
| The first, with loops on 16 cores and all else on the others, twice | 25 to 35 | 39 to 102 | 25.7, 25.3 | 12.7, 10.9 |

Confining nodes saved 0 to 8% of CPU in several runs, did not shorten the tail, and was worse when the host was busy, so it was left out.

## What did not, in the second pass

- **Overlapping the cache misses of a group of messages.** A loop looked up the attempts of 128 messages and read their objects in one
  tight loop before it handled any. The handlers became faster by what the new pass cost, as if this machine overlapped few misses: switched every
  4 s at 140,000/s, the loops used 2 to 4% more CPU with it. Commit `5388840` has it.
- **Prefetching further ahead of allocation, or inlining less,** each on one node of three, changed the loops' CPU by less than the nodes differ.
- **Six loops on every node** used 16 cores for loops instead of about 10 and collapsed, although the host was slow then too.
- **A smaller admission window** under saturation: 768 and 512 committed no more than 1,536, and usually less.
- **A 6 GiB heap with six collector threads** gave the same p99 at 190,000/s, 99 against 101 ms. Row loops were the limit in both runs.
- **Direct I/O for the log,** in a C test of nine writers: a 40 KB sync took 211 µs instead of 330 and 26% less CPU, and an 8 KB one the
  same. That is about 0.3 cores at full load and needs aligned frames, so it was not built.
- **Loops that own their sockets** were rejected on paper. 27 loops would make about 380 sends a millisecond instead of 144.
  With network pacing switched off, which is most of what they could gain, p50 at 40,000/s fell by under 1 ms.

The number of coordinator shards follows the number of loops, so that each loop leads one. Six shards on two loops gave a typical p99 of 90 ms at
190,000/s, nine on three 50 to 60 ms. It was not varied apart from the loops. Log entries are not compressed.

## What limits it now

CPU. Beyond about 25 busy cores of 32, threads wait for a core about as long as they run, and each check-in costs more because its state has
left the cache. Below that, the tail is a young collection of 10 to 25 ms, about three times a second in one of ten processes. It copies 5 to 7 MB
of transactions in flight. Both shrink with the objects that a transaction keeps alive, so the next step is to keep an attempt's state in
one flat record on the coordinator and on the row shards.

The tuning runs lasted about a minute, and that misled. Over ten minutes p99 was 354 ms, and at 40,000/s the final runs had 28 to 60 ms where tuning runs on
another host had 16 to 18. Neither was traced. The suspects are compaction and cold document reads, which grow with the data, and stalls of
the shared disk; tracing a long run comes before any other change. The extra loops probably also raised the idle cost, from 0.44 to 0.7 cores, and
the time to break a deadlock rose from 15 to 22 ms, perhaps through the rarer reports.
