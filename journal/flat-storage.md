# Applying less

## Problem

In `CheckinCost` storage took about 18 µs of a check-in on the loops, and 11 µs on workers. A leader wrote each row into three tables, and every replica
applied every mutation on its loop, mostly at Raft's tick, when all of a node's shards flushed at once.

The machine ran seven other benchmarks meanwhile. A cache miss then cost 300 to 400 ns, and the same build varied by half between minutes. So a step is judged by
its own frames in a profile. All figures are single runs.

## An instrument for the target rate

`CheckinCost` reaches about 40,000/s on four cores, where time and not memory starts the checkpoints, and it ends before the first compaction. `ApplyBenchmark` now plays the
storage of one node at any rate, with real threads and RocksDB and the budgets of a 2 GiB heap. The node leads a third of its shards. Nanoseconds of CPU for
one operation, of which the loop's include 150 to 200 for the benchmark itself:

| Node | Loop | Appliers | Checkpoints | Reads | Compaction | Bytes written |
|---|--:|--:|--:|--:|--:|--:|
| Documents, 400,000/s, minutes 2 to 5 | 1,490 | 470 | 850 | 1,890 | 1,270 | 113 |
| Rows, 800,000/s, seconds 15 to 30 | 500 | 240 | 190 | 0 | none yet | 6 |
| Outcomes, 400,000/s, seconds 15 to 30 | 510 | 240 | 790 | 0 | 0 | 36 |

The document node held the rate for five minutes on four cores without congestion. It read 6,000 keys a second from RocksDB, nearly all of them trips, for 90 to 130 µs each.

## What was kept

- **Batches wait until a read needs them, and otherwise go to a worker** in chunks of 128 KiB. One rule covers followers and the leaders of rows, whose cache answers every read. Applying fell from
  7.5 µs on the loops to 1.2 to 1.8 µs. The workers take about 5 µs, so this moves work and saves little: the cost is the memtable's cache misses. Making all followers of a node
  leaders and serving a first read from each took the loop 3 to 5 ms in all, and 13 ms once, for 21 shards.
- **The cache comes first, and the index of uncommitted writes is lazy.** A hit needs no other table, and a leader without misses builds no index.
- **The cache is updated in groups.** Updating it in each `put` was expected to be cheap, since the key was read milliseconds earlier. It cost 2.8 µs for a check-in's keys: the lines
  had left the CPU cache. With groups that end with the batch, a document node's updates fell from 337 to 144 ns.
- **Memtables may grow to two shares** while the node uses less than 60% of its budget. A document node's checkpoints fell from about 1,075 to 850 ns, and its first large compaction came
  after 75 s in place of 45.
- **A checkpoint preloads whole chains** of appended fragments: about 250 ns became 140.
- **Three checkpoint threads.** One would be 35 to 45% busy on a document node before it waits for any sync or for the rate limit. Not measured alone.
- **Two reader threads take the point reads,** and 14 more only while 12 tasks wait. Sixteen threads that took turns were each woken for one read, with cold caches. A document node's
  reads fell from 1,330 and 1,506 ns to 1,042 and 1,177 in the same two periods.
- **Batches and transient segments reuse their buffers.** With at most 8 free segments this allocated more than before, 307 bytes against 266, because segments are deleted in bursts and a new one grows by
  doubling. The limit is now in bytes.
- **Cached values never take a block of their own.** Freeing one held the loop for 2 ms.

The longest call of a 15 s period took 0.8 to 11 ms of CPU. Most of the long ones lasted 8 to 9 ms without a safepoint, like the first touch of a huge page, and the benchmark's heap is not touched in advance.

## Result

The goal of 14 µs for all of storage was missed, and `CheckinCost` shows no gain in CPU time beyond its noise. The last column is a thread whose work did not change, as a measure of the machine.

| Run | Loops, µs | Appliers | Checkpoints | Reads | Bytes allocated on the loops | Log writers, µs |
|---|--:|--:|--:|--:|--:|--:|
| Before, at 45,000/s | 13.8 | | 5.3 | 3.4 | 1,526 | 8.2 |
| After, at 38,000/s | 12.8 | 4.7 | 4.8 | 3.1 | 529 | 10.3 |

About 300 of the remaining bytes are the log entries themselves.

## What gained too little

`CheckpointBenchmark DOCUMENTS`, variants side by side, µs for reading a trip:

| Variant | Against the default in the same run | Verdict |
|---|---|---|
| Clock cache | 42.5 : 47.0, and 47.1 : 50.3 | It has no reserve for indexes and filters. |
| Whole filters and indexes, with the clock cache | 35.4 : 46.1, and 34.5 : 43.9 | Beyond the block cache, one read would load megabytes. |
| Partitions of 256 KiB, with the clock cache | 34.0 : 43.9 | The same. |
| Pinned level 0, with the clock cache | 45.6 : 46.1 | No gain. |
| Compacting at 6 runs | 45.2 : 47.0 | It writes a fifth more. |

A profile puts a quarter of a small record's `SstFileWriter.put` in copying its arrays. Passing reused `DirectSlice`s changed nothing: 1.12 against 1.10 µs for documents, and 0.64 to 0.66 against 0.57 to 0.66 for outcomes.

The sorter takes four key bytes in each pass, so a common prefix wastes passes. Skipping a prefix that a sample suggests made a checkpoint of outcomes slower: 0.84 to 0.89 µs against 0.77 to 0.82.

## Not built

These rest on the profile and on arithmetic.

- **Followers without an index,** which sort their batches at the checkpoint. The index costs about 150 ns for each mutation, and sorting the duplicates that it merges would cost about as much. A new leader would have to
  index up to ten seconds of writes before its first read.
- **Caching trips and extending them on append.** Half of the reads are of idle vehicles, and a busy one's trip is read five times in its life, so about 30% of the reads would go, for more work on the loop. It was [built later](flat-document.md#reading-a-trip).
- **Applying a leader's batch from its uncompressed bytes.** Decompression is 45 ns of a document node's loop.
- **A document leader that leaves applying to the worker too.** Its misses make it apply on the loop, for 300 ns. Its uncommitted index would have to cover the pending batches, and its reads could wait for the worker.

## Checking the workers

The simulator has one thread, so `LocalStoreConcurrencyTest` compares a store with a map on real threads and RocksDB, through scans, views, checkpoints,
snapshots, promotions and restarts.

Its first version also appended to absent keys. In runs of several hundred rounds, a key that a range deletion had removed and an append had created again
returned the deleted value in front of the suffix, several checkpoints later, and once after a restart. The first guess was that RocksDB mishandles merge operands above a range tombstone, and
that no caller was affected, because document shards delete no range. Both were wrong.

## A snapshot with sequence number 0

Random puts, appends, deletes and range deletions directly on a `Database` found nothing in 18,000 checkpoints. The store's test failed for six of six seeds, and a log of
each key's records showed what the failures shared: the old value had always come with an installed snapshot.

Files that are ingested into an empty RocksDB get sequence number 0 and leave the database at 0, so the next checkpoint is a RocksDB snapshot with that number. When a compaction
collects a key's merge operands (`MergeHelper::MergeUntil`), it stops at the previous snapshot, but takes 0 to mean that there is none. It then folds the old value into the
newer operands. That has two effects while the snapshot is open:

- The snapshot loses the key. This needs no range deletion, and it had callers: a view or an outgoing state transfer of a document shard that began before the replica's first
  checkpoint after a restore or a transfer, and lasted until a compaction.
- A range tombstone does not apply across the snapshot, so the deleted value returns. The test saw this because its restarts keep the database, and so the old snapshots, open.

Keys without appends were safe, which covers dropped tables, the feed and outcomes.

An instance that opens at sequence number 0 now deletes an empty range, which takes a number and writes nothing, and an invariant checks every snapshot's number.
Holding a snapshot during the first ingestion would also force a number, but would not help a directory that an earlier release left at 0.

`RocksDatabaseModelTest` keeps checkpoints open through replacements, compactions and reopenings. It failed for 24 of 33 seeds without the fix, and for none of 508 with it.
It also found that reopening a database could fail on an obsolete file that the engine deleted between the listing and its `stat`.
