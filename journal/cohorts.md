# Cohorts

In 0.7.0 a check-in cost 73 µs of CPU time, against a floor of 11, and three rounds of local tuning changed little. Each transaction had its own attempt,
up to eight messages in phase one, and its own commit record. [The internals page](../docs/internals/cohorts.md) has the result.

## The prototype

A prototype ran a tick's check-ins as *one* attempt, with one vote for each participant and one decision. A member that met a lock was excluded and ran again.
It could not recover, its followers applied nothing, and its generator delayed conflicting check-ins. On 13 cores, in µs for each further check-in:

| Stage | 0.7.0 | Prototype |
|---|--:|--:|
| Generator, client library, gRPC | 5.1 | 2.4 |
| Gateway and binding | 4.6 | 2.8 |
| Coordinator | 6.7 | 0.7 |
| Outcome storage | 3.3 | 0.3 |
| Row participant | 8.2 | 4.5 |
| Document participant and store | 8.0 | 5.8 |
| Raft, log, apply, checkpoints | 8.3 | 3.6 |
| Peer network | 3.0 | 1.0 |
| Loops, kernel, collector | 4.6 | 2.3 |
| Total | 51.4 | 23.5 |

0.7.0 also had 4.2 cores of fixed cost: about 240 µs for each sync, 43 for each peer frame and 18 for each wake-up. Of about 80 µs at 120,000/s, the prototype's cohorts gained 10 to 13,
templated frames 4.8, idle followers 4.7, reads as members 1.6 and outcome blocks 1.3. Locks in primitive arrays gained nothing.

It failed in two ways that decided the design:

- **Exclusion collapses.** A longer lock hold excludes more members, whose reruns lengthen it. It collapsed between 240,000 and 280,000/s, and committed 140,000/s under the key contention of 1,000,000/s.
- **One decision waits for the slowest shard.** A cohort spans all shards, and on separate machines one is nearly always slow.

## The design

A cohort is a compressed run of ordinary attempts. Each batch expands to the messages of 0.7.0, so inquiries, deadlock probes, cuts, splits, recovery and the feed needed no new rule.
The coordinator keeps a member in arrays while only yes votes arrive, and otherwise builds the `Attempt` that it would have had.

| Not built | Why |
|---|---|
| Commits as bitmaps | A commit must name each prepare by its token (R6), since the document participant recovers nothing. `Commit` already was one message for each participant and entry. |
| Reads that prepare, as in the prototype | A document has one intent, so its readers would exclude each other, and a read would need disk space. |
| Promotion at the age of 75 ms, when attempts get their first tick | Credits allow queues of 100 ms, so every member would take the slow path at saturation. |
| Write groups as members | A group's members share one lock and one prepare, so it is one attempt. That attempt joins the batches. |

## Each change's own gain

Nine nodes on 14 cores of a busy machine, three coordinator shards, 500,000 vehicles, with ticks and outcome blocks. The variants took turns every 3 s within one run, five times each.
The figures are medians in µs for each check-in, generator included and JIT excluded. Every audit passed.

| At 150,000/s, each with the previous | Total | Range | Coordinator loops |
|---|--:|--:|--:|
| A message for each attempt | 59.3 | 53.5 to 61.2 | 10.9 |
| `ExecuteBatch` and `Votes` | 59.1 | 54.8 to 60.9 | 10.9 |
| One commit record for each wave | 58.5 | 55.8 to 59.6 | 10.6 |
| Members in arrays | 56.5 | 55.8 to 60.7 | 9.9 |

**I expected 10 µs, and measured 3, which is within the range of the runs.** The participants were not yet optimized for batches, and still gave each member its own branch and prepare record.
A message of 0.7.0 was already only an append to a shared frame. The prototype's gain came from having no vote, token, branch or record for each member, and not from fewer messages.

What did count at moderate rates was the number of *phases* in a tick, each of which costs a frame and a wake-up for every pair of nodes. The 5% of reads caused about 45% of all frames at 40,000/s,
since their `Confirm`s, Raft heartbeats and `Release`s fell between the phases of the writes. And the votes of three document nodes made two waves in each tick.

| Each with the previous | 40,000/s | Range | p50; p99, ms | 150,000/s | p50; p99, ms |
|---|--:|--:|--:|--:|--:|
| Cohorts | 134.6 | 111 to 140 | 9.5; 17.1 | 59.1 | 21.8; 35.2 |
| Reads are confirmed with the next cohort (R205) | 123.1 | 107 to 124 | 9.4; 16.5 | 61.9 | 23.2; 36.6 |
| A wave stays open for up to 2 ms | 109.3 | 94 to 119 | 9.5; 15.7 | 59.0 | 23.6; 35.8 |

Together they save a core of 5.4 at 40,000/s. At 150,000/s these 14 cores are busy, and the paced loops merge the phases anyway.
A deferred read holds its shared locks a tick longer. So only rare reads are deferred, and none that has waited for a lock, which is how a contended key shows.

Sending the `Confirm` with the batch is not enough: a follower answers a new read round at once, before its sync, which is one more frame. So the message asks the participant to use the entry's commit as the proof.

**Sampling profilers are biased under ticks.** CPU timers fire on the kernel's 4 ms tick, which is locked in phase with a tick of 8 ms. A profile had 6.7 µs for loops that used 9.9, and nearly missed the start of each burst. The tables use `schedstat`.

## At saturation

Offered 300,000/s on 14 cores, the first version committed 196,000/s, and only 6% of those as members. The others had waited for credit, or locked their rows first because deadlocks had come in a burst.
The coordinator loops took 11.9 µs, much of it in the hash maps of old attempts. Now a waiter becomes a member when it is admitted, and a member can postpone its documents.
In a later run 87% of the commits were members. Its host lost 0.6 cores to steal, every role cost a quarter to a half more, and it committed 134,000/s. So the two runs do not show this change's gain.

On 12 machines offered 600,000/s, three coordinators with CPU steal or long run queues held their transactions for 129 to 232 ms for credit, and the others for 4 to 36 ms.
I blamed the credit windows, but the one loop that ran each of those shards was 90 to 99% busy, against 42 to 50% on the fast machines. The windows had two faults all the same:

- **A window that one `Votes` answered could not grow.** The next timed request was the first of an empty window, so the estimated rate was one request for each round trip. Behind a round trip of 200 ms a window stayed at 32, where it had reached 499. The sample now counts its whole batch.
- **They took a slow coordinator for slow participants.** A vote took about 35 ms more than the coordinator's own decision: 42 and 8 ms on an idle machine, 99 and 63 ms on the slowest. The decision's delay now counts as unqueued, and a delay below 500 ms costs a window at most a quarter. Only unit tests show this change's effect.

That run had 12 coordinator shards and committed 555,000/s. With 72, the former default, a run of the same commit on those machines had 441,000/s. `init` now creates two for each host, so that a loop has half of that load.

A third run at saturation committed 212,000/s at 58 µs, with the other changes made meanwhile. Three variants took six turns of 3 s each in it, and none differed:

| Variant | Median commits a second |
|---|--:|
| Every transaction locks its rows first, which bursts of deadlocks keep switched on at saturation | 213,000 |
| The same, with windows that ignore the decision's delay and may shrink at once | 206,000 |
| Bursts may use the deadlock allowance of the previous 500 ms before that order applies (not kept) | 209,000 |

The run with steal had suggested that the order costs 15% (130,000 against 152,000/s without it). The allowance may still help the p99 below saturation, where one stall doubles the latency for 3 s; that is not measured.

## Where the coordinator loops spend their time

µs for each commit, sampled at 150,000/s and in that later run at saturation. The first column is scaled from 6.7 to the 9.9 of `schedstat`; it still understates the start of calls.

| Method | 150,000/s | Saturated |
|---|--:|--:|
| `Coordinator.submitAll`: id check, start, batches | 0.7 | 2.0 |
| `CohortRunner.tryAcceptVote` | 0.6 | 0.8 |
| `CohortRunner.decideVoted`: outcome, commit record, `Commit`s, postponed parts | 1.2 | 1.6 |
| `ResponseHandler.passToAttempt`: reads, groups, promoted members | 0.7 | 0.9 |
| Inquiries; deadlock probes; the tick's sweep | Under 0.3 | 0.4; 0.4; 0.6 |
| Applying entries: replies and `Commit`s are sent | 0.7 | 0.7 |
| `LeaderStore.proposeBatch`, half of it LZ4 | 0.7 | 0.5 |
| Sockets | 3.0 | 1.3 |
| All | 9.9 | 11.5 |

What I would cut next, in this order. All gains are estimates.

1. **Shorter queues at saturation.** Locks were held so long that a fifth of the commits waited for one, and participants sent 14,000 inquiries a second. That costs all three roles.
2. **Copy a member's key, fingerprint and group key into its cohort,** so that a decision visits no `Call`, request or `Work`: 0.5 µs. With frames, those objects need not exist.
3. **Keep votes by participant,** in the order of the batch. `Enlistments` misses the cache once for each vote, and its tokens are copied into the record and again into the `Commit`: 0.7 µs.
4. **Members with results, or with shards that they only read.** They run as attempts, which are not preloaded inside a `Votes`. That is most of `varied`.
5. **Hold a deferred read's first reply for the votes of its batch:** one phase less at low rates.

## Waves against exclusion

The other design decides a whole cohort at once. After twice the average time to a member's last vote, and 10 to 70 ms, it aborts the members that lack a vote and runs them again alone.
A member that waits for a lock leaves at once. It is the commit "Try deciding whole cohorts, with exclusion after an adaptive timeout". Both ran 40,000/s on 14 cores, without the 2 ms of a wave.

| | Waves | Exclusion |
|---|--:|--:|
| 18 nodes under a replayed trace of CPU steal, in eight turns of 3 s each: median p50 and p99 of a second | 18; 79 ms | 26; 100 ms |
| CPU time in that run | 168 µs | 176 µs |
| `failover`, a paused document node, one run each: p50 and p99 of the fault's second | 68; 614 ms | 119; 522 ms |
| p99 of the second of its return | 56 ms | 169 ms |

The first 8 s of the steal run were overloaded in both designs, while the JIT compiled. Waves won everywhere except in the p99 of the fault's second, which is the election's. They also need no timeout to tune.

## Mutations

Each was run against the scripted tests, and against 20 simulator seeds. The seeds have at most 16 clients, so their cohorts are small, and most mutations need the scripts.

| Mutation | Scripted test that fails | Failed seeds |
|---|---|--:|
| R200: a member is decided at its first vote | `CohortTest` | 17 |
| R200: a repeated vote counts | `CohortTest` | 1 |
| R200: a member is decided before its postponed documents have voted | None | 4 |
| R200: an open wave has no timeout | `CohortTest` | 0 |
| R201: a waiter becomes a member without its waiting calls | `CohortTest` | 0 |
| A member ignores the lock order | `LockOrderTest` | 0 |
| R201: a lookup by id misses members | `CohortTest` | 9 |
| R201: no promotion by age or deadline | `CohortTest` | 3 |
| R201: a vote with results is plain | `CohortTest` | 13 |
| R201: a vote that needs confirmation is plain | `CohortTest` | 0 |
| R201: a member commits during a cut | `CohortTest` | 0 |
| R201: an expired member commits | `CohortTest` | 0 |
| R201: a member commits after a schema change | `SchemaChangeTest` | 0 |
| A member ignores its participants' feed stamps | `FeedTest` | 0 |
| R202: a request overtakes the batch | `CohortTest` | 0 |
| R203: only a wave's first commit is recovered | `CohortTest` | 0 |
| R204: a running member is presumed aborted | `CohortTest` | 1 |
| R204: a decided member is presumed aborted | `CohortTest` | 0 |
| R205: a deferred read sends no `Confirm` | `DeferredReadTest` | 2 |
| R205: it does not confirm the term | `DeferredReadTest` | 0 |
| R205: a read that has waited is deferred | `DeferredReadTest` | 0 |

`OverloadGoodputTest` slowed a participant by 5 ms for each message, which batches defeated. It now charges that for each member.

Its case for the `coordinator` placement then lost half of its goodput with 2 of 6 seeds, and with none without batches. A credit probe passes the participant, but not the queue of its remote store.
A window's requests go through that queue together, so no reply arrives for 200 ms, and each probe releases another window: 367 requests were awaited under a limit of 45.
`RemoteDocumentStore` now reports congestion while 64 calls are pending and take over 500 ms. All of 15 seeds pass.
