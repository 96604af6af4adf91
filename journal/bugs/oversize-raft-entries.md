# Large Raft entries stopped shards

**Names:** `storage-1`, `storage-2`, `storage-6`, `transactions-9`, `stress-6`, `feed-1`, `review-1`.
**Found by** testers of storage, transactions, load and the feed, and by a reviewer.

**Symptom.** Legal adds, sets, prepares or feed records were answered `COMMITTED`, and then their shard refused every write, in some cases
also after a restart. A burst of adds to a row of 1 MB exhausted the heap of each leader in turn. On links of 250 Mbit/s, one entry of
32 MB kept all shards in elections.

**Cause.** The writes of one loop iteration are one entry, and an append was one frame. The transport dropped a frame over 72 MiB, and the
heartbeats of all shards waited behind a smaller one. The commit of an add logs its whole row, but only its tiny prepare was counted.
The simulator had no limit on messages.

**Fix.**

- An append or snapshot chunk over 2 MiB travels in fragments. Until the append is acknowledged, heartbeats name the position before it.
- A connection has about 1 MiB of fragments unacknowledged, so they cannot fill its socket buffers.
- Row commits wait, with their locks, while over 8 MiB await replication (`CommitQueue`).
- An add counts its row toward the 32 MiB that a transaction may write on a shard.

Entries are neither split nor bounded, since a commit must stay atomic with the removal of its prepare, and a bound would not recover a
stopped shard. One that 0.3.0 had stopped with 10,000 adds served 10 s after its nodes started on the new build, with each add applied once.

**What failed on the way.**

- A prototype with fragments but no window had 15 elections on the slow link. With the window there were none.
- That prototype found a lost append by a timeout that grew with its size, 28 s for 110 MB. Now an empty append follows through the same
  queue once in each election timeout, and only its rejection causes a resend.
- With a smallest `ordered_message_bytes` of 1 KiB, 40 of 40 seeds passed without the fix. With 256 bytes, 20 of 58 fail without it.

**Tests.** `LargeEntryTest`, `LargeCommitTest`, `SystemRuntimeTest.carriesAMessageLargerThanTheQueueOfItsLink` and
`smallMessageFollowsAtMostOneWindowOfUnacknowledgedFragments`, and every simulation.

**Cost.** The peer protocol is version 4. Appends over 2 MiB are not pipelined, and large messages move at most about 1 MiB in each round
trip. On loopback and four cores, four writers of 3 MB each committed 27 to 30 transactions a second before and 25 to 35 after, in three
alternating runs; distant nodes were not measured. A transaction that adds to over 32 MiB of rows on one shard is now `TOO_LARGE`.
