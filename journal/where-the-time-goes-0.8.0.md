# Where the time goes, after cohorts and ticks

`3d60b352` and 0.7.0 took turns on a 32-core machine that ran nothing else, three times each, with default settings and 2,000,000 vehicles. Every audit passed.
The limit is a bare model with only the check-in's messages, records, syncs and random memory accesses. An earlier run on such a machine gave it 10 to 12 µs, and a p99 of 16 to 23 ms at 400,000/s.

| | 0.7.0 | `3d60b352` |
|---|---|---|
| 40,000/s: cores | 10.2, 9.7, 9.1 | 5.4, 5.3, 5.3 |
| p50 ms | 7.6, 7.8, 6.3 | 12.6, 12.5, 12.7 |
| p99 ms | 16, 16, 13 | 21, 22, 22 |
| 400,000/s: µs for each check-in | 70.5, 64.3, 62.4 | 62.6, 59.5, 62.0 |
| p99 ms | 1,393, 627, 109 | 987, 91, 426 |
| Failed | 6.7%, 0.4%, 0 | 2.0%, 0, 1.9% |
| Steal, core-seconds | 1.0, 0.2, 0.1 | 22.7, 0.1, 0.3 |

**The fixed cost has halved, for 5 ms of latency. The marginal cost has barely moved: about 4%, and still five times the limit.**

## At 400,000 a second

Each release's best run. Times are from `schedstat`, since a sampling profiler locks in phase with the ticks.

| µs for each check-in | 0.7.0 | `3d60b352` |
|---|--:|--:|
| Generator and client library | 5.6 | 5.1 |
| gRPC threads, with binding | 6.9 | 5.7 |
| Coordinator loops, with their peer sockets | 10.8 | 9.6 |
| Row loops, likewise | 12.1 | 11.7 |
| Document loops, likewise | 11.8 | 11.8 |
| Applying | 5.2 | 5.6 |
| Checkpoints | 4.3 | 3.6 |
| Reading documents from files | 1.9 | 2.3 |
| The log | 2.0 | 1.8 |
| JIT, collector and others | 1.9 | 2.2 |

Of the 32 cores, 23.8 computed, which includes sending. The idle time was not divided into disk and other waits.

| Stage | Mean; 99% at most, ms |
|---|--:|
| Admission | 1.8; 7 |
| A row shard's vote | 15.5; 50 |
| The document shard's vote, in parallel | 16.7; 100 |
| The decision | 9.2; 30 |
| The whole request: median; p99 | 33; 91 |

**The last ones waited for a document shard.** In both runs with failures its mean vote rose most, to 30 and 66 ms against 19 and 46 for rows. Whether they waited for locks, reads or the loop was not measured.

## What stands in the way

The prototype that reached 30 to 34 µs had one attempt, branch, lock owner and prepare record for a whole cohort, followers that applied nothing, and a generator that delayed conflicting check-ins.
[Cohorts](cohorts.md) kept each member's own vote, token, branch and record, so that no member waits for another's shard. That shares only the messages, which were cheap already.
The participants' loops, 23.5 µs, are as they were, and so is the work of [followers](warm-successors.md). [The participants' profile](cohort-participants.md) lists the next cuts.

## Faults and neighbours on 8 cores

`4313ec97` and 0.7.0, in turn, three times each. The four cases ran side by side, on 8 cores each.

| Case | 0.7.0 | `4313ec97` |
|---|---|---|
| 20 ids dated a year ahead, then new leaders: reads for each check-in | 1.0, 1.0, 1.0 | 0, 0, 0 |
| One caller reads 400 depots in a loop, beside 35,000/s: p99 in s | 9.7, 9.6, 6.5 | 9.8, 6.9, 8.9 |
| Failed | 29%, 32%, 20% | 45%, 9%, 27% |
| One of three machines runs half of the time, at 25,000/s: p99 in s | 8.8, 6.8, 8.8 | 9.0, 8.4, 7.3 |
| Failed | 5.8%, 4.4%, 6.7% | **16%, 11%, 15%** |
| One of three machines stops: degraded seconds | 19, 16, 21 | 19, 8, 13 |
| Failed | 4.3%, 3.4%, 3.7% | 6.2%, 0.01%, 9.1% |

**The slow machine now fails more check-ins than before.** The new policy hands over 26 to 29 shards, and the first handover deoptimizes hot code on machines of two cores.
The report's case predates the stall timeouts that follow the median hold; a single later run had 4.8 s and 12%.
