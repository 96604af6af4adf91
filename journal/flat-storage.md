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

## Second pass: less work for each record

A profile of real processes at 340,000/s gave checkpoints 5.0 µs of a check-in, appliers 4.0, and the loops of document leaders 1.1 for applying and indexing. The machine again ran seven other
benchmarks, and a dependent cache miss cost 190 to 250 ns. Small steps were compared in one process, with each version in its own class loader and taking turns. Figures are ns of CPU for one operation on one replica, from single runs.

`ApplyBenchmark` before and after, side by side, seconds 30 to 300. The appliers now also do the leaders' part, which was on the loop for documents and outcomes.
The document node's loop also includes the [caching of appended values](flat-document.md), and its new version ran under a profiler.

| Node | Checkpoints | Compaction | Appliers | Loop | Bytes written |
|---|---|---|---|---|---|
| Documents, 320,000/s | 764 → 591 | 821 → 636 | 360 → 561 | 1,145 → 1,074 | 96 → 81 |
| Rows, 900,000/s | 142 → 76 | 81 → 69 | 204 → 190 | 356 → 361 | 5 → 5 |
| Outcomes, 300,000/s | 644 → 363 | none | 178 → 214 | 335 → 335 | 37 → 38 |

For a check-in's three replicas, checkpoints fell from 5.5 to 3.5 µs and compaction from 3.2 to 2.5, while the appliers rose from 3.5 to 4.0. The goal of half was missed. A third of what remains in a document checkpoint
or compaction is LZ4, and a fifth of the checkpoint is cache misses.

| Kept | Alone |
|---|---|
| **SST files are encoded in Java.** `SstFileWriter` copies both arrays across JNI and does bookkeeping for each record. The format is RocksDB's version 5 with its 32-bit Bloom filter, whose hash is ten lines, and `SstBuilderTest` and `SstConformanceTest` check it against RocksDB. | With the first radix sort: outcomes 620 → 460, documents 770 → 650 |
| **The radix sort preloads its keys,** and packs only the bits that differ. Its first version read keys in a loop with branches, and took a quarter of the checkpoint in serial misses. | Outcomes 460 → 420, documents 650 → 540 |
| **Followers compact at about 24 runs.** The trigger came from the directory's name, which is the same on every machine, and is now random. | Over 144 checkpoints, 20 runs against 10: 730 against 1,070, with reads a third slower |
| **`RecentKeys`,** so that a leader's cache miss neither indexes nor applies. It moves work: the loop is the scarcer thread. A lookup can now wait for the worker's chunk. | Document node: loop 1,710 → 1,540, appliers 480 → 705. With a lookup for every write, as above for outcomes, the loop gains nothing. |
| **The index grows early** to the size of the previous memtable's. | Applying: outcomes 255 → 187, documents 501 → 464, rows 238 → 222 |
| **LZ4 acceleration 3** for checkpoint files. | Outcomes 355 → 324, documents 487 → 453, for 1 and 3% more bytes; rows the same, for 19% more |

The files are synced after each MiB. Beside 90 MB/s of such writes, three syncing threads had the same latency as beside RocksDB's `sync_file_range`, direct writes or none (p50 0.32 to 0.36 ms, p99 3.6 to 4.4), so that test only shows the machine's noise.
After the first seconds, a document node's longest call on the loop took 0.6 and 2.2 ms in two periods of 15 s.

| Not kept | Result |
|---|---|
| Checkpoints half as often | Documents: 500 → 470, and compaction 1,070 → 900. It needs twice the memtable memory, and twice the log, which a new node must zero. |
| Compacting only runs of similar size | 1,070 → 940, but with 20 times the allowed space amplification. In a model of RocksDB's choices it degenerates after some thousand checkpoints. |
| LZ4 acceleration in compactions | No gain. |
| LZ4 acceleration for log entries | At 4, real batches compress 14 to 29% faster and are 7 to 18% larger. |
| Sorting in cache-sized groups, or from a copy of each key's first 24 bytes | Within 4%. |
| Records aligned to cache lines | 20 to 90 less for documents and rows, 20 more for outcomes, and up to twice the memory for a small record. |
| Tighter preloading loops; a probe without branches; groups of 256 | Within 7%; 7 to 24% slower; the same. |
| Skipping G1's write barrier when a view keeps its array | The same. |

Real batches of rows and of coordinators shrink only to 0.66, for 2.3 ns a byte on the leader's loop. Leaving them uncompressed would trade about 1 µs for 330 bytes of log, which only a whole cluster can judge.

## Compaction of an old shard

By default RocksDB's trigger is also its limit of sorted runs, above which it merges the newest runs whatever their sizes. A growing shard needs more runs as it ages. Once the old ones
reach the limit, one growing run is rewritten every few checkpoints. The limit (`max_read_amp`) is now 32 for every trigger.

Rewrites of each record, and the mean number of runs, with a node's options at a leader's lowest trigger of 8. RocksDB ran in memory, and each checkpoint was a flush of 12 KB of new keys. Single runs:

| Checkpoints | Limit 8 | Limit 32 |
|---|---|---|
| Up to 3,000 | 5.5, 6.3 runs | 5.5, 6.3 runs |
| Up to 15,000 | 8.7, 7.6 runs | 6.5, 7.7 runs |
| Up to 30,000 | 22.7, 8.3 runs | 7.3, 8.4 runs |
| Up to 45,000 | 33.6, 8.4 runs | 8.3, 8.8 runs |
| Up to 60,000 | 81.1, 8.6 runs | 7.2, 9.1 runs |

RocksDB also checks space amplification only at the trigger, so a full follower could keep 29 versions of its data. When space is scarce, a shard is therefore compacted
if its largest run holds less than half of its bytes. After that compaction it must double before the rule applies again.

## Writing once, and applying later

Both were built as prototypes, and lost.

**One table on a leader.** A row goes into the cache and the memtable; the index of uncommitted writes is now rarely built. In the best case for a single table, every row is in the memtable and no checkpoint runs. A row node
without a cache then took 484 ns on the loop and 137 on appliers, against 365 and 192 with it. Reads of recently written rows make the loop apply.

**Followers without an index,** which append each write to the arena and sort it, duplicates included, at the checkpoint:

| Workload | Applying | Checkpoint | Sum | Memory for each operation, bytes | Indexing one shard for a new leader |
|---|---|---|---|--:|---|
| Documents | 541 → 246 | 496 → 622 | 1,037 → 868 | 175 | 18 to 61 ms for 100,000 operations |
| Rows | 215 → 81 | 93 → 190 | 308 → 271 | 48 | 43 to 97 ms for 500,000 |
| Outcomes | 258 → 106 | 368 → 362 | 626 → 468 | 71 | 87 to 349 ms for 500,000 |

Two followers would save 0.9 µs of a check-in, and growing the index early has since taken about a third of that. Every failover and every planned handover would wait for the last column, and overwritten rows would fill the memtables.
Applying later with the index, in chunks of 1 MiB, saved 14% of a row's 202 ns, and raised a node's failover from 3 to 21 ms.

Applying a leader's batch from its uncompressed bytes would save the 45 ns of decompression, and was not built.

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
