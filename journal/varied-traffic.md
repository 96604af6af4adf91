# Varied traffic

## Problem

`bench varied` at 10,000/s on 14 cores fell to 200 to 500 commits a second for ten seconds at a time, with 13 cores busy.

## Cause

Two effects reinforce each other.

1. A transaction that waits for one key keeps up to 29 others locked. When latency rises, as in a cold process, the busiest keys saturate, and chains of blocked holders grow faster than they end.
   Nothing limited them: a lock wait returns its credit, so blocked transactions admit further ones.
2. Each contended key starts deadlock probes, and each probe visits everything that it can reach. In one large wait-for graph the messages grow with the square of the backlog, and take the CPU time that the holders need.

The simulator shows the first effect without any cost of computation, and counts the second. `VariedLoad` has 4 stores, so 1,900/s loads each key like 20,000/s in the benchmark. The median commit takes 25 ms. Before the change, one seed:

| Second | Offered | Commits | Unanswered | Probe messages | All messages | Restarts | Members of groups |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 1,900 | 1,626 | 274 | 31,000 | 78,000 | 29 | 5 |
| 2 | 1,900 | 1,099 | 1,075 | 336,000 | 375,000 | 587 | 2 |
| 3 | 6,000 | 2,303 | 4,772 | 1,246,000 | 1,318,000 | 2,012 | 54 |
| 4 | 1,900 | 788 | 5,884 | 2,203,000 | 2,256,000 | 2,268 | 404 |

Write groups were the first guess, and wrong: the collapse begins while they have 2 to 5 members a second. On real processes, 0.7.0 sent 256 KB for each commit. That state was not profiled.

## Design

A probe that reaches a second blocked holder preempts it, if it is a one-shot, and ends there (R340, `WaitDepthLimit`). That cuts the chain and the probe alike.
The preempted transactions wait without locks in a `RestartQueue`, whose window grows by 0.1 for each restart that ends and shrinks by 1 for each that fails again.
No other transaction is held back, so traffic without such chains runs as before. A limit on all admissions was rejected without a trial, since the waiters of one idle holder would fill it.

## Options

Simulated: 1,900/s for 3 s, 4,000/s for 2 s, and 1,900/s for 4 s. Ranges are over two or three seeds. No request failed in the runs that finished.

| Variant | p99 of the first phase, ms | Commits a second at 4,000/s | Probe messages a second then | Unanswered at the end |
|---|--:|--:|--:|--:|
| **Chosen:** the second holder restarts behind the waiters, and is protected from an age of 1 s | 106 to 126 | 3,778 to 3,780 | 9,000 to 9,800 | 129 to 144 |
| Protected from 300 ms | 115 to 120 | 3,760 to 3,778 | 9,800 to 10,600 | 95 to 187 |
| Protected from 100 ms | 105 to 137 | 3,754 to 3,763 | 10,200 to 11,700 | 187 to 218 |
| Always protected | 198 | 3,655 | 23,100 | 275 |
| Protected from the first restart | 114 to 147 | 3,744 to 3,764 | 10,700 to 11,800 | 210 to 300 |
| The same, at its former queue position (base of the rows below) | 124 to 194 | 3,510 to 3,722 | 11,300 to 22,100 | 304 to 745 |
| A delay of 5 ms before the restart | 130 to 179 | 3,502 to 3,741 | 12,400 to 18,000 | 254 to 1,080 |
| The first blocked holder is preempted | 199 | 3,629 | 7,600 | 463 |
| The third is | 279 | 3,584 | 22,100 | 606 |
| The restart locks the contended shard first | 235 | 3,638 | 13,900 | 605 |
| The same, for the first blocked holder | 427 | 3,666 | 5,700 | 688 |
| The window grows by 0.03 | 186 | 3,528 | 18,500 | 738 |
| It grows by 0.3, for the first blocked holder | 199 | 3,374 | 16,800 | 1,125 |
| No window | 253 | 2,274 | 787,000 | Not finished |

At its former position, a restart took its locks back from the waiters that it had yielded to. A scripted test showed that, and the load did not.

With the chosen variant and Zipf 0.8, the three phases commit 1,657, 2,790 and 1,452 a second, and the backlog grows to 4,940. With twice the network latency they commit 1,767, 3,270 and 1,774, and it grows to 2,359.
So the busiest keys still bound the rate, and 20,000/s at Zipf 0.7 needs commits of about 25 ms.

## On real processes

`bench varied --rate 10000 --warm-up 20 --duration 15` on 14 cores of a busy machine, one run each. Both audits passed.

| | Commits a second | Failed | p50 | p99 | Network bytes for each commit | CPU for each commit | Cores |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 4,745 | 45% | 1.3 s | 9.9 s | 87,000 | 2.6 ms | 12.4 |
| After | 8,094 | 11% | 0.9 s | 9.8 s | 13,600 | 1.5 ms | 12.5 |

The slowest measured second committed 5,040. The backlog of the warm-up peaked at 44,000 requests and was 31,000 at the end, so this run does not show a recovery.

A further run after the change offered 4,000/s to a fifth of the keys, on nine cores that other programs shared. It committed 2,662/s, and 19% failed.
Deadlock detection was in 13% of its 4,376 Java Flight Recorder samples, the participants' requests in 14%, and timers in 21%. The rest was spread thinly.

## Open

The target of 20,000/s at a p99 of 250 ms is not shown. The cores are still busy at 8,000/s, and the next step is a profile of a warm cluster on idle cores, with and without a backlog.
`exclusive`, `deadlock`, `hot-row` and `checkin` were not measured again on real processes.
