# Leaders follow measured latency

## The problem

[On 24 machines](separate-machines-0.7.0.md) a node with 4.3 cores of steal kept leading, and shards moved back and forth one to three times a second.
Three rules each saw one cause: utilization (off on loopback), a leader's disk (inside Raft), and round trips of over 75 ms. Only the last had a backoff.

## What a node measures

| Signal | Verdict |
|---|---|
| Steal from `/proc/stat` | Misses pauses, disks and other hypervisors |
| Vote latency, as coordinators see it | A follower has none, so a node could be neither named nor cleared once it leads nothing. It also includes lock waits. |
| A message's wait in a loop | At saturation the whole backlog gathers at one node, so an even overload would move shards. It counts only after 5 s above 50 ms. |
| **A sleeping thread's wake-up, plus the log's sync** | Leaders and followers have it alike, and it hardly depends on the backlog |

Samples are counted in the node's own intervals, so a pause of any length is one sample, and the four largest of a window are dropped.
Followers still take over from a leader with slow links, since a handover would wait behind them. That verdict now feeds the same `slow` flag and backoff.

## The threshold and the backoff

A model of the policy on 12 machines of `support/traces/steal.csv`, 20 draws, without limits of capacity. It guesses a wait of 1.5 + 8 s^1.5 ms at s cores of steal.

| Margin, ms | Backoff, s | Slow machines | Slow or backing off | Busiest leader, in shares | Shards led with 2 cores of steal or more | Moves a minute |
|--:|--:|--:|--:|--:|--:|--:|
| No policy | | | | 1.0 | 17.1% | 0 |
| 8 | 0 | 3.1 | 3.1 | 2.3 | 1.6% | 56 |
| 8 | 30 | 3.1 | 4.5 | 2.6 | 1.3% | 38 |
| **8** | **120** | 3.1 | 6.1 | 2.8 | 1.1% | 18 |
| 16 | 120 | 2.5 | 4.4 | 2.7 | 1.5% | 11 |
| 32 | 120 | 1.8 | 3.0 | 2.2 | 2.9% | 10 |

With half of the machines backing off, the others would be overloaded. So a busy node takes no shard, and returns shards early to one that has recovered.

## On 12 machines

`8ae37c1c4` on shared machines of 8 cores, with all roles on each, offered 600,000 check-ins a second. One run each.

| Build | Coordinator shards | Committed/s | Failed | p99, s |
|---|--:|--:|--:|--:|
| 0.7.0, 86 moves in 60 s | | 394,000 | 34% | |
| The first policy | 72 | 441,000 | 26% | 3.0 |
| The first policy | 12 | 555,000 | 7% | 2.6 |

| Machine under that load | Reported latency, ms |
|---|--:|
| No steal, 4 to 5 busy cores | 3 to 6 |
| No steal, over 6 busy cores | 10 to 14 |
| 2 to 3 cores of steal | 12 to 26 |
| 4 to 5 cores | 25 to 63 |

So the model's guess was about twice too high. In both runs **one saturated loop set the rate**, on machines with idle cores. The changes below followed from the samples, and this entry has no run with them.

| Observed | Cause | Change |
|---|---|---|
| A follower loop was 87 to 97% busy beside one at 13%. When its machine got steal, the rate fell to 213,000/s. | Inherited shards shared four loops, which were dealt by count. | Shards are dealt by weight, and there are seven follower loops. |
| A coordinator shard's loop was 42 to 50% busy on most machines, and 90 to 99% on three with 12 to 20 ms. | Their cores were half as fast. Credits kept the backlog out of the inbox. | A saturated loop on a slower machine counts as a queue, and only its shards move. |
| A node with 4 cores of steal and 30 ms was mostly not slow, and got shards back as relief. | By inference, the peers' short queues raised the reference. | Queues below 50 ms count nowhere, and relief needs a node that is no longer slower. |

## The replayed trace

`bench slow-machines --trace support/traces/steal.csv --rate 20000 --warm-up 35 --duration 66 --vehicles 300000`, with those changes, on nine nodes and 14 cores, in one run:
p99 was 51 ms before the pauses, 86 ms with them, and 63 ms in the last half. Three nodes were named, 9 shards moved, and none of the check-ins failed. Release 0.7.0 was not run beside it.
An earlier pair of runs with 24 nodes on those cores was overloaded before any pause, and shows nothing.

## Other failures

| Mistake | Effect | Now |
|---|---|---|
| A stalled write was compared with the peers' present writes | With syncs of up to 400 ms on all three nodes, 123 simulated moves in 15 s | Peers expect their longest recent sync again, and most must be faster. |
| Slow links always started the backoff | One pause of 0.7 s under load cost a node its shards for two minutes | Links do not count for 2 s after a pause. |
| Successors alternate, and so did the loops | All shards that a node inherited ran on half of its follower loops | `LoopAssignment` |

## A slow machine of three

[The first handover](first-handover.md) has the runs in which the two other machines have little to spare.
