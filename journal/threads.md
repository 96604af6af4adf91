# Threads on a busy machine

## Problem

With the flat data path, one 32-core machine still saturated near 290,000 check-ins a second. Only 25 cores were busy, and no loop thread was above 37%.

All figures below are single runs of 15 to 20 s on a machine that ran nothing else, with at most 6 core-seconds of steal unless they say otherwise.

## Cause

`/proc/PID/task/TID/schedstat` showed the loop threads waiting for a core for 15 to 20 core-seconds each second, while 6 cores were idle. Probably the kernel stops searching
for an idle core once most are busy. The balancer counted a thread's wall time, so waiting looked like load, and it answered with more threads.

| At 300,000/s offered | Loop threads | Their wait, in cores | Committed/s | p50; p99, ms |
|---|--:|--:|--:|--:|
| 4 to 6 loops on each node, interval 1.2 ms | 40 | 15.1 | 260,000 | 129; 2,179 |
| The same, interval 2.4 ms | 20 | 2.2 | all | 32; 111 |
| 2 loops on each node, interval 1.6 ms | 18 | 1.7 | all | 27; 60 |

So the balancer now counts CPU time, a shared machine gives loops 60% of its cores, and the busiest threads batch for up to 2 ms. These three were not measured one by one.
With 2 loops on each node and the parallel collector, 377,000 of 380,000/s were committed at a p99 of 877 ms.

## What did not help

| Idea | Result |
|---|---|
| One cycle for all threads of a node: poll the sockets, run the loops side by side, flush once. It removes the waits at both hand-overs and half of the frames. | At 200,000/s, p50 19.5 against 19.7 ms, and 23.2 against 23.7 cores. Not kept. |
| Submitting log writes before the inbox is drained | Within the noise, alone and with the cycle. Not kept. |
| 18 nodes of one loop each, as a model of loops that own their sockets | 278,000 of 300,000/s, on 26 cores. |
| `SCHED_IDLE` for compilers and storage workers | 248,000 of 300,000/s. They starved. |
| No speculation on untaken branches (`PerMethodTrapLimit=0`), against deoptimization under overload | At 200,000/s the same p99, 61 against 62 ms. At 380,000/s, 357,000 committed against 377,000. |
| The parallel collector | 2% less CPU at 200,000/s, and pauses as long. G1 stays. |

Grouping a loop's messages by address removed a lock and a reader for each message, which were 0.6 µs and 340 bytes of a check-in in the profile before it.

## The flat state as a whole

The guess was that allocation evicts the cache, so that a third of the objects would mean half of the time. Allocation did fall from 24 to 8.4 KiB, and collections became
three times rarer, but CPU time at 200,000/s fell by only 11 to 14%. The profile is still led by first touches of a transaction's state after each hop. Each `flat-*.md` has its part's figures.
Reused records were no faster than fresh ones wherever they were tried. Primitive arrays for branches and locks gained 4% in a model ([flat-row.md](flat-row.md)).

## Open

- At 200,000/s, some seconds have a p99 of 80 to 225 ms. In some of them every stage on the coordinators is under 30 ms and no collector pauses for long, which points at the client's
  or the gRPC threads. One earlier build had 23 to 36 ms in 13 of 16 seconds, so a later change may be the cause.
- A loop iteration has a fixed cost. Going from 1.2 to 1.8 ms saved 1.5 cores on the loops at 200,000/s, which puts that cost near a third of their time.
- Overload is still metastable: it costs more for each commit, starts elections, and takes many seconds to drain.
- At 100,000/s a node's only thread is near saturation, and may split too late. On the development machine, with a 50 ms window and that thread's wall time as its load, p99 was 50 and 74 ms.
  It was 156 ms without that change, under more steal, and 73 ms for 0.2.0. These single runs decide nothing, so the change is not kept.
