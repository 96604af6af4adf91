# Credits for each participant

## Problem

A participant's queue was limited only after requests had timed out in it. Then the limit refused bursts for at least 5 s, and it did not see the queues of the stores.

## Design

`CreditGate` and `CreditWindow` replace `CongestionControl`, `CongestionWindow` and `ParticipantLoad`. Each participant always has a window, which follows the delay of one timed request at a time,
and an attempt waits for it without locks. A participant reports a lock wait only for the timed request or while the window is half full, so the usual path has no further message.

`Admission`, `WindowSizer` and `Backlog` remain. They alone slow the clients' streams when the whole cluster is short of CPU, so they can go only with a window in the client.

## Results

Simulated commits in 10 s with 4,000 retrying callers, one seed, from `OverloadGoodputTest`:

| Case | Capacity | Commits |
|---|--:|--:|
| Slow participants | 2,000 | 2,000 |
| Slow stores of the coordinator placement, which was an expected failure | 1,262 | 1,219 |
| The capacity falls twentyfold | 2,000 | 1,428, then 2,000 |

## What failed

| Variant | Result | Rule now |
|---|---|---|
| A probe's answer ends the timed request | After the latency rose to 1.4 s the window stayed small: 328 commits in place of 1,420. Slow stores gave 798. | A silence that a probe passes sets the usual delay, and any reply postpones the probe. |
| The window shrinks only after two long delays, so that a pause keeps it | After the fall: 1,357, 229 and 942 | It also shrinks while answers trickle in and the timed request is overdue. |
| Commits are resent unless the queue exceeds 500 ms | Resent commits took 11% of the capacity for good. | No commit is resent for 3 s while the window is full. |
| Only waiters count toward a shard's share of `max_running_transactions` | A silent shard that answers probes took all of it. | Awaited answers count too. |

`CongestionWindowTest` and `ParticipantLoadTest` went with their classes. `CreditWindowTest` and two new cases of `OverloadGoodputTest` replace them, and that test now demands 90% of the capacity in place of half.
