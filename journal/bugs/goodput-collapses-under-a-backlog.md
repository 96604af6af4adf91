# Goodput collapses under a backlog of retries

Entries 4, 5, 7, 17 and 22 of [the earlier issues](../earlier-issues.md), rerun by a developer. **Partly fixed:** a queue in front of a participant no longer stops the commits, but recovery stays slow.

**Symptom.** After all nodes restart under load, few transactions commit for tens of seconds, and the backlog lasts over a minute. Resolves still end in time.

Each figure is of one run, on four cores of a busy machine. Three nodes with all roles shared them with a Java client, and with the databases if any. The client sent check-ins at a fixed rate,
with 10% more reads, and retried after 0.1 to 1 s. All nodes were killed and started again. Times count from that start. The reads found no wrong answer; the final audit was not run.

## Resolves

The rate was 10,000/s, which is about the capacity. Half of the failed ids were resolved, and the others resent.

| Code | Outage | Most waiting resolves | First answer to a lookup | No earlier id awaits its resolve | Note |
|---|--:|--:|--:|--:|---|
| `1efc05f8` | 10 s | 105,000 | 13.6 s | 23.1 s | A build shared the cores |
| With the handover's fix | 30 s | 226,000 | 15.2 s | 26.1 s | 9,000 were pending before the outage |
| 0.3.0 | 30 s | 265,000 | 21.9 s | 37.9 s | 63,000 were pending before the outage |

So no run missed 30 s from the recovery. Resolves bypass the admission queue, as `OverloadGoodputTest.resolvesAfterAnOutageDoNotWaitForTheBacklog` checks. The time grows with
their number, so these runs prove nothing about 40,000/s.

With 0.7.0, nine nodes on four saturated cores were killed under `bench checkin --rate 12000`, and started again after 8 s. A resolve over HTTP was first answered 19.6 s after the start command, which includes the start of the JVMs.
During the next 50 s, in which up to 65,000 check-ins were in flight, 76 more took 0.23 s at the median and 1.7 s at most. That is one run.
`OverloadGoodputTest.resolvesAfterAPowerLossOfAllNodesTakeASecondWhateverTheBacklog` holds 500 and 10,000 resolves to one simulated second after the election. It needed no change of the product.

## Commits

The outage lasted 10 s, and every id was resent until it committed.

| Case | Code | Rate | Largest backlog | Backlog after 70 s |
|---|---|--:|--:|--:|
| Coordinator placement | `1efc05f8` | 5,000/s | 155,000 | 53,000 |
| Default placement | With the handover's fix | 5,000/s | 154,000 | 60,000 |
| PostgreSQL and MongoDB | `1efc05f8` | 300/s | 11,700 | 5,200 |
| PostgreSQL and MongoDB | 0.3.0 | 300/s | Over 9,200 | None after 60 s |

With a build on the same cores, the cluster on databases committed almost nothing for 80 s, until the build ended.

## Simulator

`OverloadGoodputTest` lets each document shard handle 200 messages a second, and adds 4,000 retrying callers to 200. No two share a key. Before the fix:

| Slow endpoint | Commits in 10 s with 200 callers | With the backlog |
|---|--:|--:|
| Participants | 331 | 0 |
| Participants on a database | About 340 | 0 |
| Stores, in the coordinator placement | 944 | 0 |

A database that only took 700 ms for each call caused no collapse, because its batches grew.

## Cause

- `Admission` admits at least 1,536 transactions for each coordinator shard. On two cores, votes then took 2 to 4 s and decisions 0.4 s, so many requests timed out in a participant's message queue.
- The participant still ran them, and then their aborts. Resends and the answers to its inquiries lengthened the queue further. In the simulator these alone kept it from draining.
- On four cores few attempts time out. The JIT compilers take over half of the nodes' CPU time for at least 40 s after the restart, so capacity limits the recovery.
- With MongoDB, the document shards refuse prepares as congested throughout the recovery, probably because of their limit of 250 uncached reads.

## Fix

Each coordinator shard has a `CongestionWindow` for each participant, which [limits its queue](../../docs/operations/overload.md) and postpones resends to it. It acts only after a request has timed out
unanswered and a probe has then waited 500 ms. The probe is a `Confirm` for an attempt that does not exist, so no message format changes.

In the simulator, commits in successive periods of 10 s from the start of the backlog (measured while congestion lasted 2 s after its last sign, instead of 5 s):

| Slow endpoint | Before | After |
|---|---|---|
| Participants | 4, 0, 0, 0 | 4, 321, 969, 1,022 |
| Participants on a database | 9, 0, 0, 0 | 9, 294, 526, 906 |
| Participants, without earlier timeouts | 1,260, then 0 for 80 s | 1,260, 0 for 40 s, 368, 1,003 |

On real processes, the outage lasted 10 s at 2,000/s. Both versions ran at the same time, each with its client on two cores of a busy machine. The figures are of three such pairs, over 70 s from the restart.

| Coordinator, row and document shards | Code | Backlog at the end, or when it was gone | Commits | `UNAVAILABLE` replies |
|---|---|---|---|---|
| 12, 16, 32 | `2539ce22` | 101,000; 76,000; 84,000 | 60,000; 84,000; 76,000 | 68,000; 55,000; 93,000 |
| | With the fix | 60,000; 65,000; 51,000 | 100,000; 95,000; 109,000 | 6,000; 4,000; 6,000 |
| 3, 4, 4 | `2539ce22` | 33,000; 68 s; 68 s | 127,000; 156,000; all | 60,000; 42,000; 12,000 |
| | With the fix | 14,000; 19,000; 62 s | 146,000; 141,000; all | 9,000; 14,000; 7,000 |

So the larger cluster gains, and the smaller shows no clear difference. On four cores at 5,000/s, the backlog was gone after 40 s before the fix and 25 s with it (one run each).

**Tests.** `OverloadGoodputTest`, whose two tests of slow participants fail without the fix, and `CongestionWindowTest`.

**Cost.** Nodes answered `OVERLOADED` 150,000 to 380,000 times in those runs, instead of under 5,000, which takes part of the CPU time that is saved. A burst in the 5 s after congestion may be refused in part.
During congestion, a lost commit is resent after 3 s or more instead of 0.5 s. An attempt needs 4 more bytes for each participant. The peak rate was not measured again.
A fixed network delay of over 500 ms looks like a queue: with every message to the participants delayed by 1.4 s, an earlier version of the probes cut the commits in the simulator by 80 to 95% once requests had timed out.

## What failed

| Attempt | Result |
|---|---|
| Refuse if the answer rate predicts a wait of over half the timeout, without probes | In the simulator, the waiters of one key kept an unrelated caller refused for all 20 s after an outage. A shard with a latency of 3 s needed 18 s to regain its rate. |
| Decay the rate by tick | An overloaded loop delays its ticks, so the rate was overestimated and votes still took 2 to 3 s. |
| Probes, but every inquiry is answered | No commit in the simulator. |
| A window of 250 ms | No clear difference from 500 ms. |

## What remains

- The stores of the coordinator placement queue behind their participant, where no probe passes. Their test was expected to fail. Interactive transactions are not limited either.
- Whatever is admitted before the first timeout must drain, as the third simulator row shows.
- A backlog that waits in the client costs less than refusals. With `admission_window=128` and no fix, the two clusters above had drained theirs after 50 s and 42 s (one run each).
  That window is shared by all participants, so shrinking it automatically would let one slow shard limit unrelated transactions. It was not tried.

## Against 0.3.0

With PostgreSQL and MongoDB at 300/s on four cores, the seconds until the backlog was gone. The first two rows ran alternately.

| Code | Runs |
|---|---|
| 0.3.0 | 50, 37, 36 |
| `2539ce22` | 56, 48, 46 |
| With the fix | 51, 29 |

0.3.0 was 6 to 11 s faster in each pair, but runs of one version differ by up to 22 s, so a regression is likely and not proven. Its cause was not isolated. `DatabaseSession` has two changes that may lower its read rate: each flush first waits for a replication round
(`Fence.skipReserved`), and the read of a request that has ended is dropped, so it no longer fills the cache for the retry.

**Later.** [Credits](../credits.md) replaced the congestion window, and `CreditWindowTest` its tests. `OverloadGoodputTest.slowStoresOfTheCoordinatorPlacementKeepTheirGoodput` passes.
