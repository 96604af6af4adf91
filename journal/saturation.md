# Saturation on one machine

## Problem

0.4.0 misses its p99 at 350,000 check-ins a second on 32 cores, and saturates at 395,000. All figures are from a virtual machine with 32 cores that ran nothing else,
with 2,000,000 vehicles and a warm-up of 22 to 36 s. They are single runs unless a row lists several.

## Where the time goes

Threads' `schedstat` at 400,000/s, with three loops on each node and 24.3 busy cores:

| Threads | µs for each check-in | Waiting for a core, in cores |
|---|--:|--:|
| Loops and peer sockets | 33 | 7.4 |
| gRPC threads of the nodes | 6.5 | 1.6 |
| Generator and client | 5.3 | 1.4 |
| Appliers | 5.2 | 1.6 |
| Checkpoints | 4.1 | 0.5 |
| JIT compilers | 2.4 | 0.4 |
| Log writers | 2.1 | 1.7 |
| Document reads from RocksDB | 1.7 | 0.7 |

That is 61 µs, where a model with only the messages, syncs and memory accesses needs 18. 500,000/s on 24 cores would need 48.

The plan was to fix the largest cost, but there is none. In `CheckinCost` no compiled method has over 2.7% of the samples, and the largest two are the loops that take cache misses on purpose.
On four shared cores its loops took 41.4 µs against 36.7 in 0.3.0, and that increase is spread as evenly.

## Changes

**Three loops on each of nine local nodes, not two.** With two, the busiest loops ran for 64 to 77% of the time and waited for a core in most of the rest, so they were saturated while six cores idled.

| Loops | 400,000/s offered: committed/s, failed, p99 | 350,000/s, the best phases of one run: p50; p99, ms | Cores then |
|---|---|---|---|
| 2 | 377,000, 7.6%, 1.5 s; and 309,000, 25%, 4.5 s | 29; 52 and 30; 57 | 23.3 |
| 3 | 398,000, 0, 117 ms; and 396,000, 0, 268 ms | 22; 40 and 23; 39 | 23.8 |

The two runs of two loops at 400,000/s had 10 and 20 core-seconds of steal, and those of three had under 1. The second of the former and the first of the latter fragmented no runs.
So the gain at 400,000/s is probably overstated.

**The fragment window outlasts a pause.** Its lower bound was the unfragmented traffic of the last 24 ms, which is none after a collector pause. All runs are large just then,
so the backlog started from 16 KiB, in frames of 4 KiB that were each acknowledged. The bound now follows a mean over 250 ms. In `FragmentWindowTest` the backlog of 30 ms leaves at once.
The hint was three phases without fragmented runs, each after one with a p99 of 400 to 715 ms: they had 52, 57 and 106 ms. The change was not timed by itself.

**Smaller ones,** from the profile on four cores and not timed apart: the medians of the clocks once for a node and not for each shard (0.2 µs), and no lambda for each SST record (320 bytes).

## What did not help

One run at 350,000/s switched variants every 4 s, twice over. A variant that causes a backlog spoils the next phase too, so only clear results are listed.

| Variant | Result |
|---|---|
| Real-time scheduling for loops, log writers and gRPC, as a bound on any better placement | With three loops, p50 20 and 24 ms against 23, on 2.6 more cores. With two, 60 and 68 ms. So the waiting for cores is not the limit. |
| A core of its own for each leader loop | p99 806 and 1,006 ms. The other threads do not fit the remaining 13 cores. |
| Cores divided by role | Once as fast on 0.6 fewer cores, and worse in three other phases |
| Appliers, checkpoints and compilers on six cores | p50 67 to 206 ms, after a collapsed phase |
| `SCHED_IDLE` for the same threads | With three loops, p99 97 and 119 ms. With two, no change. |
| Uncompressed log entries, which would save 3.7% of the CPU time | Collapsed in all four phases |
| A heap of 3.5 GiB in place of 2, in alternating runs with 13 to 24 core-seconds of steal | 25 pauses against 41, but p99 268 and 103 ms against 112 and 243, for 1.6 GiB more on each node |
| Half or twice the intervals of sockets and syncs | p50 within 5 ms, and cores within one |

## Open

- At 350,000/s a second without a pause on a document node, and with a short one in the generator, has a p99 of about 40 ms. The others have 46 to 78 ms. The pauses last 5 to 17 ms.
- At 40,000/s the loops take 5.0 cores and the 15,000 syncs a second take 1.8. Longer intervals would trade one target for the other.
  About a third of a document shard's Raft entries there should hold only commits, and could wait for the next prepare. I estimate 3%, and did not build it.
- Four of six runs in one series had 97 to 229 core-seconds of steal. They measure only the host.
- Three loops, which also mean nine coordinator shards, may cost time at 40,000/s. One run had a p99 of 21 ms on 10.8 cores, and one with two loops 16 ms on 9.3. Their commits and hosts differed.
- Five replicas at 200,000/s took 25 cores. The run began with a backlog, and its last three seconds had a p99 of 44 to 55 ms.

## Three loops at 40,000/s

Three alternating runs at `4f8d4a1e` settled this. The third loop costs 1.5 to 2.2 ms of p99 and 0.3 to 0.9 cores, and with two loops this release equals 0.4.0.
Three stay the default, since two are saturated first. They did not raise the commits under twice the load, though: 328,000 to 353,000/s against 330,000 to 397,000 in 0.4.0.
