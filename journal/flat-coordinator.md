# Flat state in the coordinator

A check-in cost its coordinator shard about 3,200 bytes: a key, an attempt id, an enlistment, a part and two messages for each participant, a commit
record, an outcome, a delivery, and the lists and lambdas between them.

## Measuring

On a shared machine `CheckinCost` moved by a factor of two between runs, and so did separate runs of a microbenchmark. The figures below come from a
temporary harness that loads each version of `Coordinator` in its own class loader and lets them take turns every ten iterations. It has 3 coordinator and 48
participant shards, 300 check-ins an iteration, a stub store, and 8 MB of other memory traffic between iterations. It includes encoding and decoding the
messages. Medians of three runs; compare only within a column.

| Version | µs, first series | µs, second series | Bytes |
|---|--:|--:|--:|
| Objects, with preloading | | 6.2 | 3,170 |
| Flat, a new array for each attempt | 4.7 | | 520 |
| Flat, pooled arrays | 5.5 | 4.9 | 350 |
| Flat, new arrays, preloading | 4.3 | 4.3 | 540 |
| Flat, pooled arrays, preloading (chosen) | 4.5 | 4.4 | 370 |

Allocation fell to a ninth, but time by only 28%, and the aim of 3 µs is missed. What remains is spread evenly: a third is encoding and copying eight messages,
and no other step takes more than 6%.

## What was tried

- **Pooling alone loses.** A new array lies next to its attempt, and a pooled one is a further dependent cache miss. Preloading hides most of that, and the
  pool stays for its 170 bytes. An attempt drops its array when it ends, so a late callback finds no participants.
- **Preloading the attempts** of up to 32 responses or decisions gains 10%. I had expected flat state to make it needless.
- **Preloading requests** before they are submitted gained nothing.
- **Keeping no commit bytes,** as a bound on reading resends back from the log, gained nothing that one run could resolve.
- **The serial collector** was no faster in one run, so write barriers are not the cost.
- **Attempts, transactions and calls stay objects,** about 250 bytes together. Their identity is the check in late callbacks. Reusing them would add a
  generation to each callback, and the arrays showed that reuse saves no time.

Young attempts are in a ring, which a tick cuts by sequence number without visiting them. Older ones still take turns, 1,000 in a tick; a timer for each was not built.

## Removing work

At 340,000/s the protocol took 7.0 of the coordinator loops' 11 µs: 2.9 to start a transaction, 2.6 for responses and 1.5 after the decision was durable.

The harness now builds requests on another thread, and has 2 shards with 130 check-ins an iteration. With 3 MB of other memory traffic between iterations it gave 2.3 µs for the old code, far below the
real nodes, and with 24 MB it gave 4.9. So the real loops miss the last-level cache, and the figures below use 24 MB. Each is a median of 60 to 80 turns in one run, on a busy host. Its store is a stub.

| Step | µs before | After |
|---|--:|--:|
| One `Commit` message for a participant and Raft entry, encoded while the votes are cached | 4.91 | 4.23 |
| One call object, whose key the gateway encodes; one admission queue; preloaded calls | 4.23 | 3.83 |
| The index of running ids is built lazily | 3.72 | 3.53 |
| A new array for each attempt instead of a pooled one | 3.53 | 3.30 |
| One array for an entry's commits, and one number for a participant's acknowledgements | 3.30 | 3.21 |
| The same with 40 check-ins an iteration | 3.96 | 3.65 |
| Preloading all of a call's commands, and id sets for 16 ms instead of 64 | 3.42 | 3.23 |
| Preloading the id set and the write groups' table (not kept) | 3.23 | 3.27 |
| New views in place of long-lived ones, against the fence in G1's write barrier (kept, since it is shorter) | 2.75 | 2.74 |
| On top of that, skipping the store when a view keeps its array (not kept) | 2.74 | 2.67 |
| All that was kept | 4.57 | 2.91 |

- **The outcome lookup** took 0.83 µs in the real profile, which includes applying the leader's batches on its loop. `SeenIds` takes 0.11. I rejected a Bloom filter without measuring it, because each false positive
  makes the store index and apply all that is pending. One set for all ids would let a client with a fast clock defeat it for the others. An outcome far in the future still does, from the next leader on.
- **An inquiry first decoded every batch** whose range of sequences held its attempt, which was the top item on an overloaded coordinator. It now scans a batch's sequences first, and copies only its own commit, which took that item from 5.4 to 0.3 µs for each commit (single runs).
- **Preloading requests and new arrays both win now.** The first harness made requests on the loop's own thread, and kept the pool in the cache.
- **Commit records are removed for a whole entry.** An unreachable participant so keeps the records of its entries' other commits. It delays no message.

Three mutations were each caught by a scripted test and by the simulator: `SeenIds` ignores earlier leaders (18 of 60 seeds), a lingering transaction is not indexed (3), and a batch is forgotten early (22).

### An attempt as one slot: refuted

A prototype of the successful path alone ran in two layouts. With every attempt in a slot of one array it took 2.41 µs and 181 bytes, and with a transaction, an attempt and an array
it took 2.58 µs and 532 bytes. The product took 3.23 µs in that run. Young collections paused for a median of 2.9 and 2.7 ms. So slots would gain 0.17 µs, which is 0.3% of a check-in, and
would need a generation in every callback and a second layout for large attempts.

### One admission step: built on the shard

A one-shot transaction passed two lists at the hand-over, its outcome lookup, the refusals and the window, and a queued one passed the lookup again. Now it is refused or queued at arrival, and looked up once.
Checking for refusals only at the head of the queue failed a test: a silent participant's transactions filled the queue. The gateway keeps its two checks, since they spare the binding, and write groups
keep their queue, which is for one key. The step is part of the second row above. The code did not get shorter.

## The admission window

On 24 machines the fixed window of 1,536 capped the rate at about 800,000/s, 2,304 carried 1,000,000/s, and 4,096 collapsed. The window is now 1.5 times rate times
latency. The difficulty is that a large window raises the latency, which would enlarge it again.

| Option | Verdict |
|---|---|
| The lowest latency of the last seconds | Under sustained overload every sample includes queueing, so the window grows without bound. |
| Climbing while throughput rises | Throughput over 200 ms is too noisy. |
| A latency that may rise only while the smallest window would do (chosen) | Saturation settles at 1.5 times the smallest window, which is 2,304. |

The latency counts up to 100 ms, so that a cold cluster gets no larger window, and ten seconds of queueing cause a new measurement. `WindowSizerTest` checks this against a
model. It has not run on many machines.

A model drove `Admission` with 66,700 transactions a second, a sixth of 400,000, and compared it with no window. The latency is from a transaction's start to its decision.

| Latency | Event | p99 with the window, ms | Without |
|---|---|--:|--:|
| 25 ms | none | 25 | 25 |
| 15 ms; 25 ms | a 30 ms pause of the participants every 2 s, with 25% of spare capacity | 40; 50 | 40; 50 |
| 15 ms; 25 ms | the same on the coordinator | 43; 53 | 43; 53 |
| 10, then 25 ms | the step | 30 | 25 |
| 15, then 35 ms | the step | 94 | 35 |

So the window limits neither that rate nor the recovery from a pause. A sudden lasting rise beyond 23 ms does queue requests, for 0.2 s at 25 ms and 0.5 s at 35 ms, until the window has grown.

Slow syncs cause such a rise, so the window was later given a minimum of 60 ms of the recent peak rate, which decays by a tenth every 200 ms. The tables above predate that minimum.
It follows the rate alone, so queueing cannot enlarge it. It exceeds 1,536 above 25,600 transactions a second on one shard.

A slow participant's transactions filled the window for 200 ms each, and then `max_running_transactions`. A queue for each participant would have filled
`max_queued_requests` instead. So a shard that owes four times the median of its role is exempt from the window, and its transactions are refused once it owes four
times the capacity that is still free. My first version thereby turned the window off for a workload with one popular shard, so the exemption also requires
that the shard gets at most twice the median of requests.

## Rejections in a write group

Each rejection cost the busy document three holds of its lock, each with two replication rounds: the group, its leader alone and the rejected member alone. Now
the leader stays in the group, a group's rejection is not confirmed, since no client sees it, and the reruns prepare only after all commands have succeeded.

Commits in a simulated second, with 600 in flight on one document and rejections by a row. The simulator charges no processor time.

| Rejected | Before | Reruns of up to 32 members | 128 (chosen) | 256 |
|--:|--:|--:|--:|--:|
| 1% | 7,831 | 5,225 | 12,862 | 17,406 |
| 5% | 1,467 | 3,000 | 4,931 | 5,349 |
| 20% | 241 | 973 | 1,166 | 1,240 |

With rejections by the document, 128 gave 14,380, 5,111 and 1,177, against 11,191, 2,542 and 527. It executes half as many commands as 256. A rejection still reruns
up to 128 members and takes two short holds. One pass that finds every rejection would need savepoints in both stores.
