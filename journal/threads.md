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

## Tracing the tail

A temporary patch logged each pass of a loop, network or log thread that took over 9 ms, with its CPU time, beside safepoints, deoptimizations and sampled latencies. Variants took turns every 2.5 s
within one run. Other changes landed between the runs, so only the figures of one row compare. The short warm-ups above had misled too: after 40 s, the same code carried 280,000/s at a p99 of 36 ms in one run.

| Change | Evidence | Effect |
|---|---|---|
| Followers have loops of their own, on the network thread | A commit waited for a leader's batch twice on each follower | At 200,000/s, p50 13.2 to 14.6 ms against 15.3 to 16.8 |
| A loop sends its votes before it handles new requests | | In the same run, 12.7 to 13.1 ms |
| The balancer counts wall time again | A saturated thread had a core for 82% of the time, and the limit was 85%. Under steal, nodes shrank to one thread. | Not measured alone |
| No thread runs on the core that takes the disk's interrupts | All four long backlogs of one run began there, with a quarter of system time and twice the cost for each message | At 380,000/s, a phase's p99 was 32 to 59 ms against 37 to 547, under uneven steal |
| A saturated loop parks for an instant, and its slices last 3 ms, not 25 | Two saturated threads shared one core for up to 1.3 s while others were idle | At 360,000/s, a median p99 of 48 ms against 108; 76 with the parking alone |
| Busy local nodes sync less often | Nine logs share one disk queue | Twice the interval at 200,000/s: p50 11.4 to 12.3 ms against 12.4 to 13.5 |
| Intervals grow on a busy local machine | | 1.5 times at 400,000/s: p99 33 to 49 ms against 32 to 89, and p50 3 to 4 ms higher |

My first guess was deoptimization, since hundreds occur in each run. Nodes without speculation had almost none, stalled more, and used 5 to 8% more CPU.
Less inlining, a lower priority for background threads, and three leader loops in place of two gave no clear gain. With three, loops waited 7.3 cores against 2.3.

## Open

- 400,000/s held for 110 s at a p99 of 45 ms, in one run with `admission_window=4096`. Over 5 minutes, compaction adds up to 3 cores at times, and one or two backlogs in a run take seconds to drain.
  Their start was not traced on the final code. On an earlier build the log stalled for 15% of the time, on one host and not on the next, and the generator then paused for 100 ms at a time.
  Next: pace compaction by the machine's free cores, and keep the client's backlog out of its young generation.
- The document loops are the busiest threads, at about 0.6 cores each.
