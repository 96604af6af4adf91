# An overloaded database

## Problem

When `mongod` lost most of its CPU, commits stopped for tens of seconds. On four shared cores with 32 document shards, logs of each call showed why:

- All shards flushed at once. The server divides its time evenly, so every transaction passed its timeout of 5 s, its work was lost, and its shard dropped its cache.
- The reads that followed had up to 500 keys for each shard, and timed out in turn.
- Admission was on or off: off above 3 s of lag and 500 writes on a shard, until that backlog was flushed.

## Design

| Mechanism | Rule |
|---|---|
| `BacklogLimit` | Above 2 s of lag, a shard admits 15 writes for each 16 that it flushes. A faster drain would cost more than a tenth of the goodput, so after a deep fall the lag stays high for minutes. |
| `FlushLimiter` | A node's shards take turns, with as many flushes at once as end in 750 ms. A fixed two, as in the prototype, would cap `mongod` at six cores. |
| `BatchSizer` | Reads shrink like writes. Without it, the simulator's twentyfold fall had 17 timeouts, and with it 11. |
| Deferred reads | While a flush waits, small reads start only every 400 ms. |

Without the first or the second, `DatabaseOverloadTest` fails.

0.7.0 ended the stall after a sudden fall, in two steps: [doomed reads](bugs/doomed-reads-starved-the-flushes.md), and [four more causes](bugs/sudden-overload-of-mongodb-stopped-commits.md). The results below precede both.

## Results on four shared cores

2,500 check-ins a second were offered, and `mongod` ran for 20 ms of each 100, with SIGSTOP between. One run each, on a busy host:

| Code | Commits/s | Documents flushed/s | Aggregations/s | Unflushed writes |
|---|--:|--:|--:|---|
| 0.5.0 | about 1,900 | 950 | 3 | 21,600 and rising |
| The first three mechanisms | about 700 | 650 | | |
| Reads deferred while the shard's own flush waits | about 900 | 800 | 27 | 5,700 and falling |
| Reads deferred while any of the node's flushes waits | about 1,100 | 970 | 15 | 8,400 and falling |

So at a fifth of a core, 0.5.0 did not collapse within 40 s, and committed more: it borrowed from a growing backlog, in which more writes to one document merged.
Its bursts of admission also made large reads, which pacing had turned into a trickle of small ones. That was found only by running the old release on the same load.

With 0.1 cores or less, old and new code both stop. 32 idle shards alone take 0.08 cores. Beside four busy loops, a read of 93 keys yielded 63 times and took seconds for 17 ms of CPU time.

## On 32 cores

One run of `checkin` at 80,000/s at `c1cb9adb`, before the deferred reads. After 25 s of warm-up and 15 s more, `mongod` was held to 0.51 cores for 30 s, about an eighteenth of what it had used. The audit passed.

| Period | Commits/s |
|---|--:|
| The 15 s before the fall | 70,700, with a p99 of 2 to 10 s |
| The 4 s after the second of the fall | 400 to 1,700 |
| The next 12 s | 2,900 on average; 0.51 cores allow about 4,200 at 120 µs each |
| The last 13 s | From 2,300 down to 200 |
| From 2 s after the capacity returned | 53,000 to 75,000 |

No second was without commits, but the target of 90% of the capacity is missed. The cause of the last decline is not established. On four cores, commits followed the server's own write rate, which fell by a third during a checkpoint.

Before the fall the machine was 88% busy, so the limit at 80,000/s is its CPU: `mongod` 8.7 cores, the event loops 7.8, the JIT compilers still 2.3, PostgreSQL 1.8.
Each node's single aggregation was saturated too, at 47 a second of about 500 keys. `SharedReads` now runs up to four, and a reader no longer queues for a poll of the change stream that another has made.
The first of these has no measurement on 32 cores, and the second none by itself.
