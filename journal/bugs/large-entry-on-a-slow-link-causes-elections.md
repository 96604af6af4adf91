# Bulk data on a slow link caused elections

**Name:** `recheck-disks-1`, the remainder of `storage-6`. **Found by** a tester of the fixes.

**Symptom.** A transaction makes one Raft entry of 24 MB, and a proxy limits each node's uplink. No data was lost or doubled. `/health` was 200 in 53 of 64 polls
during an outage of 92 s.

| Uplink, Mbit/s | Next write before | Elections before | Next write after | Elections after |
|--:|---|---|---|---|
| 100 | 6 s; 17 s | 7; 24 | 4 s | 0 |
| 50 | over 90 s; 35 s; over 90 s | 105; 30; 106 | 8 s | 0 |
| 25 | 32 s | 18 | 16 s | 0 |
| 10 | not run | not run | 39 s | 0 |
| 5 for each connection, with TLS | not run | not run | 41 s | 0 |

The times after the fix are those of the transfer to both followers. In the runs without TLS, every write to another shard committed meanwhile.

**Cause.**

- A connection could have 1 MiB of fragments unacknowledged, and messages of up to 2 MiB were not paced at all. Heartbeats and link reports waited behind them.
  `LinkMonitor` marked each sending leader as impaired, and its successor began the transfer again.
- Each term had a new `CommitProbe`, so short terms never added up to a stall.
- By reading, timers assumed 16 to 32 Mbit/s or ignored sizes. Resends multiplied the queued requests, replies and snapshot chunks. A chunk or backup page
  that took over 10 s, a feed page over 3 s and a catalog over 300 ms could never arrive in time.

**Fix.** See [slow links](../../docs/internals/leadership.md#slow-links). The window follows the measured delivery rate, and covers every batch over 16 KiB. Votes, replies and an extra
heartbeat overtake queued appends. Timeouts for lost messages are extended while a link is saturated. Every node counts a shard's stall across terms.

At 10 Mbit/s these also completed without an election: 60 puts of 100 kB from 20 clients, a transaction of 4.8 MB over six shards, a put and a get of 15 MB,
and a feed page and a snapshot read of 8 MB. A snapshot with a document of 15 MB was installed at the first try, in 46 s.

**What failed on the way.**

- The first version measured the rate by the arrival of acknowledgements, and had 15 and 9 elections in two of those workloads, which send in both directions. With the receiver's clock in each
  acknowledgement there were none.
- Counting whole frames in the sampling interval overestimated the rate, and gave up to 109 ms of queueing in the model of a link.

**Tests.** `FragmentWindowTest`, `FragmentQueueTest`, `SystemRuntimeTest.smallMessageFollowsAtMostOneWindowOfUnacknowledgedFragments`,
`LargeEntryTest.dataQueuedBeforeTheHeartbeatsCausesNoElectionAndStopsNoRead`, `CatchUpTest.chunkThatTakesHalfAMinuteOnASaturatedLinkIsSentOnce`, `SaturatedLinkTest` and `LeaderDirectoryTest`.

**Cost.** A batch over 16 KiB is copied twice more and acknowledged, and a transfer after a pause needs several round trips to reach full speed. A message that is really lost on a saturated
link is resent late. A node whose link is slow only for bulk data keeps its leaderships; one that was capped under 8,000 check-ins a second still lost them within 0.8 s.
On loopback and four cores, in three alternating runs:

| Transactions a second | Before | After |
|---|---|---|
| 16 writers of 100 kB | 431, 373, 460 | 420, 433, 507 |
| 4 writers of 3 MB | 20, 14, 18 | 18, 18, 19 |
