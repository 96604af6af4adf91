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
