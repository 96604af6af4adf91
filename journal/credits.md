# Credits for each participant

## Problem

A participant's queue was limited only after requests had timed out in it. Then the limit refused bursts for at least 5 s, and it did not see the queues of the stores.

## Design

A gate and a window replaced `CongestionControl`, `CongestionWindow` and `ParticipantLoad`. Each participant always has a window, which follows the delay of one timed request at a time,
and an attempt waits for it without locks. A participant reports a lock wait only for the timed request or while the window is half full, so the usual path has no further message.

`Admission` and `WindowSizer` went too: the sum of the windows bounds what runs. `Backlog` stays, as the one counter that passes a shortage of credit on to streams and to callers without a window.
A queue counts there with what its participant answers in 500 ms, and at most with its share of `max_queued_requests`. So a slow or silent shard stops no stream. An earlier rule, "most participants have waiters", would have missed saturated row shards, which are a third of all.

A congested participant (log, storage, or a database's flush) still refuses a prepare, since that bounds its memory. But the refusal now withdraws the credit of writers until a probe finds the congestion gone, and a one-shot transaction waits for that without locks.
Holding the prepare on the participant was rejected without a trial: the attempt would keep its locks on the other shards.

## Results

Simulated commits in 10 s with 4,000 retrying callers, one seed, from `OverloadGoodputTest`:

| Case | Capacity | Commits |
|---|--:|--:|
| Slow participants | 2,000 | 2,000 |
| Slow stores of the coordinator placement, which was an expected failure | 1,282 | 1,280 |
| The capacity falls twentyfold | 2,000 | 2,000 in the second 10 s |

## What failed

| Variant | Result | Rule now |
|---|---|---|
| A probe's answer ends the timed request | After the latency rose to 1.4 s the window stayed small: 328 commits in place of 1,420. Slow stores gave 798. | A silence that a probe passes sets the usual delay, and any reply postpones the probe. |
| The window shrinks only after two long delays, so that a pause keeps it | After the fall: 1,357, 229 and 942 | It also shrinks while answers trickle in and the timed request is overdue. |
| Commits are resent unless the queue exceeds 500 ms | Resent commits took 11% of the capacity for good. | No commit is resent for 3 s while the window is full. |
| Only waiters count toward a shard's share of `max_running_transactions` | A silent shard that answers probes took all of it. | Awaited answers count too. |
| A queue is long only while a timed request is in it, and a probe that passes that request makes its whole delay the usual one | After the fall: 1,758. A window over its limit times no request, and 1,200 repeated commits entered the queue. | The last delay counts while any request is in flight, and only the time after the probe's answer counts as latency. The two were changed together. |
| Commits are repeated whenever the last delay is below 500 ms | With another order of events the fall gave 1,741: one queue grew to 1,372 messages, mostly repeated commits. | A commit is resent only once a later message has left the queue, and an inquiry gets no commit while the window is full. |
| The initial credit is divided among all participants | A burst of 3,000 writes to one store did not fit, although a transaction uses a shard of each store. | Each role gets the whole `admission_window`. |
| A silent participant keeps its unused credit | After 10 s without an answer, a burst of 500 still took its locks on the other shards. | Ten unanswered probes withdraw the credit, and any answer restores the whole window. |
| A probe is a `Confirm` of no attempt, every 200 ms | 51 messages on a saturated link in place of one, and a test that held confirmations failed. | `CreditProbe` is a message of its own, and its interval scales with the link's timeouts. |

On 32 cores, in three alternating runs against the commit before the credits, and before the changes of the next section:

| Workload | Before | Credits |
|---|---|---|
| `checkin`, 250,000/s: µs of CPU for each commit | 77, 65, 69 | 68, 70, 66 |
| The same: p99, ms | 48, 29, 31 | 30, not kept, 46 |
| `overload`, 600,000/s offered for 10 s: commits a second | 333,000; 349,000; 359,000 | 201,000; 341,000; 329,000 |
| `outage`, pause at 40,000/s: recovery, resolve and backlog, s | | Over 8, 0.13, 11.4; 3.8, 0.13, 8.0; over 8, 0.17, 10.3 |
| `outage`, kill, one run | | 17.6, 5.8, 21.7. The first commit took 5 s. |

## A stall after outages

`bench outage --fault pause` found what the simulator, which has no cost of computation, could not. On 32 cores, in two runs of three, a sixth of the check-ins stalled until the load ended, beside idle cores.
On four cores at 4,000/s the backlog grew in all of four runs. Traces there showed 18,000 waiters on one coordinator shard, and windows of 4 beside others of 100.

| Cause | Change |
|---|---|
| A queue exists only while its window is full, so a resumed waiter nearly always lacked the credit of another participant. By the code, each credit then moved a whole queue to other queues. | At most two waiters move for each answer. The unused credit then admits the waiters of other queues. |
| Busy processors delay all participants alike. Windows shrank without shortening that delay, and the smallest limited every transaction. | Only a queue of over 500 ms takes a window below its initial size. |
| The backlog counted the replies of the last tick, which were often none. | A decaying sum over 500 ms. |

The three were changed together. Afterwards the backlog on four cores drained in 17, 26 and 20 s, the first two with the rejected floor below. A first guess, that too few waiters counted toward the backlog, was wrong: with the whole share counted, three runs of three still collapsed.
A floor of 500 ms of the rate, whatever the delay, cut the goodput of slow stores from 1,200 to 433. Letting a resumed waiter skip the other windows was rejected without a trial, since it floods a slow shard.

## The client

The client has no window of calls in flight, because waiters for one lock or one slow shard would fill it. Its window stays the node's `request_limit`, which counts only requests that have not started, and now begins at 1,024 in place of 16,384.
Its queue turned newest first only after half of a timeout, and by arrival, so a caller's resend counted as new. It now does so after 100 ms, and by the time in the id.
`ResendScheduler` and `RetryBudget` stay: they limit the retries on a hot key, which no window sees.
