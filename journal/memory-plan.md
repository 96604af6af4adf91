# One memory plan

## Problem

Twelve classes sized themselves from the heap, and others had fixed sizes. At the smallest default heap, 384 MiB, their limits added up to about 670 MiB.
A request counted once although the node holds it twice, and unread gRPC messages did not count. A transaction over 80% of a node's `buffer_budget`
was ABORTED for good, although that sum depends on which shards the node leads.

## Options

| Option | Verdict |
|---|---|
| A fixed part of the heap for each pool | Each stage must hold its largest buffer, so the smallest heap would be about 1 GiB by arithmetic, and a node could not lend the pools of roles that it lacks. Not built. |
| Refuse work by the heap in use after a collection | Not deterministic, so the simulator could not test it. Not built. |
| A guaranteed part for each pool, and a shared rest | Large buffers use up their own pool's guarantee, so it protects no small one. Not built. |
| A capacity for each pool, and one shared total (chosen) | `buffer_budget` keeps its meaning, and no value of it can exceed the heap. |

A request of 32 MiB with rows of 1 MiB needs 160 MiB of the shared heap: two copies at the gateway, the commands, and rows that occupy twice their length.
That does not fit 384 MiB, so the smallest default is 512 MiB. `MemoryPlanTest` checks both.

The plan is not a proof. Each pool that waits admits one buffer past the total, since committed work cannot be refused, and all of those at once would exceed the headroom.
Letting only one pool exceed it could deadlock two nodes that replicate to each other. The sweep below is the evidence that the headroom suffices.

## Final outcomes

Every path to a stored ABORTED was read. Three depended on the node, and now give RETRY or are gone:

| Source | Depended on |
|---|---|
| `AttemptMemory` on a participant | The shards that the node leads, its heap and `buffer_budget` |
| The same on a coordinator, for the retained steps and feed writes | The same |
| 256 MiB of locked rows on a shard | Whether another transaction had loaded a row first, and the ranges that others scan |

The other limits follow from the request, the data, the schemas and the shard counts. In the other direction, a gRPC request's size is now checked before its memory.
A message over 64 MiB still gets gRPC's own `RESOURCE_EXHAUSTED`, and on a heap below 512 MiB an oversize upload can be refused for memory before its size is known.

## The sweep

```sh
bin/experiment limits.LimitsSweep bin/twofold /tmp/sweep 7400 "-Xmx512m -XX:ActiveProcessorCount=2"
```

Three nodes with all roles and TLS, and 32 clients, shared four cores with a build. Each column is one run. The machine's limit on open files allowed only 4,000 connections to each port,
so 10,000 were not tried. A pair of idle connections, one to each port, took 12 KB of heap, which is what the plan charges.

| Case | 0.4.0 at 384 MiB, without unary calls | Now, at 512 MiB |
|---|---|---|
| Ten size limits below, at and above, on three protocols | A stream's request one byte over the limit committed, and a node ended | Every final answer as documented |
| 32 clients read 32 MiB, or a reply of 63 MiB | 3 to 11 commit in a case | 3 to 9 |
| Locks until refused | ABORTED after 300,000 | RETRY after 400,000 |
| 8,000 connections; 32,000 unread streams | No node ended | No node ended |
| All limits mixed for 45 s | A node ended | No node ended; 1,476 commits |
| The same with pauses and kills, three mixes | Stopped in the first, by when all three nodes had ended once | No node ended |
| Most heap in use after a full collection | | 357 MiB |
| Most resident memory | 1,973 MiB | 1,873 MiB |

Concurrent large reads were expected to fail all together on 0.4.0. They did not here, so the gain of the two changes for that is not shown: a read whose results do not fit frees them at once,
and the oldest read may use the memory that the others must leave.

### Amplified requests

The cases `lookups`, `snapshots`, `probes`, `splits`, `attachments` and `dry runs` send small requests for which a node builds far more. The last two start PostgreSQL.
With 0.7.0 at 512 MiB on four cores of a busy machine, no node ended in any of them. The cores were saturated, so most requests were refused or timed out. Each figure is from one run.

| Case | Requests of 32 clients | Final answers | Most resident memory |
|---|---|---|--:|
| `lookups` | 1 or 200 lookups of 200 rows of 1 MiB, or of 12 documents of 8 MiB | 14 commits, 15 `TOO_LARGE` | 1,072 MiB |
| `snapshots` | The same, each on its own snapshot | 9 commits | 1,072 MiB |
| `probes` | Up to 10,000 writes with 16 constraints each, on 16 and on 32 row shards | 3 and 2 `TOO_LARGE` | 1,085 MiB before the splits |
| `splits` | Updates of 32 MiB during 16 splits | 54 commits | 1,831 MiB |
| `attachments` | Eight tables of 300 MB, one of them with a row of 300 MB | 28 attached, 4 refused | 778 MiB |
| `dry runs` | Rows for which PostgreSQL generates 40 MB, or 10,000 times 1 MB | 13 commits, 37 `TOO_LARGE` | 920 MiB |

With 300 MB for a generated value, no request got a final answer in two minutes, presumably because each dry run passed its limit of 2 s.

## What failed

- **Resident memory** first reached 2,499 MiB with a heap of 512 MiB, because the C library kept freed buffers. In four cases it peaked at 1,559 MiB; with `-XX:TrimNativeHeapInterval=2000` at 1,291,
  with a fixed `MALLOC_MMAP_THRESHOLD_` at 1,255, and with both at 1,203. The JVM option was kept, at 5 s, since it needs no environment. The peak is still 640 MiB above the plan's 1,235 MiB.
  The JVM's own 200 MiB, TLS sessions, compactions and buffers freed since the last trim are not planned.
- **Smaller heaps.** The mixed case and two with faults passed at 384 MiB. At 256 MiB, updates of 32 MiB under faults ended three nodes: the transactions fitted, but not their copies on followers and new leaders (inferred, without a heap dump).
  A leader now refuses to prepare more than an eighth of its heap above 128 MiB. With updates of 16 and 32 MiB no node then ended, in one run.
- **Unread input** was first measured on the HTTP/2 connection's window, which was always 0. gRPC refills that window at once, so each *stream* can hold 4 MiB. The streams are now summed.
- **Arriving large requests** could first fill only half of the shared heap. At 384 MiB that refused a second batch while the first was decoded.
- **A large peer message without memory** was dropped, and its request waited for a resend. The receiver now pauses the sender. Two requests of the sweep, both small updates of large rows, still timed out unanswered; they were not traced.

## Size

The plan's commit added 2,016 lines of production code and removed 941, so this consolidation made the code longer. `BufferBudgets`, `FragmentBudget`, `ClientBuffer`, `ResultLimits` and three semaphores are gone,
and only `JvmMemory` asks for the heap's size. The classes that charge a pool remain, and so do six priorities. New are the shared total, the checks at the start, connections, unread input and inherited rows.
`EntryReader` still reads one large record at a time by its own rule, and MongoDB's replies are limited by count, outside the shared heap.

Two tests changed their meaning. `BufferAccountingTest` expected TOO_LARGE for a transaction that does not fit, and now expects RETRY and an open id, for 30 MB more in place of 20.
`LargeCommitTest` and `LockedRowMemoryTest` find recovered rows in the pool `inherited`.

## Deadlines on participants

A participant restarted a request's timeout when it dequeued it. The nodes share no clock, and `ClockOffsets` forgets after 2 s, so it takes a standing queue for an offset.
An Execute now carries its sender's monotonic time. `TransitDelays` subtracts the smallest difference of the coordinator's term, which it lets rise by 3% to outrun drift.
A request that its coordinator has given up is refused unrun. `waitersOfOneKeyLimitNoOtherTransactionOnTheirShard` now delays the refusals and not the requests, to keep them late.
A forwarded request is measured in the same way, as `ForwardingTest.timeInTransitCountsTowardTheTimeout` shows.
