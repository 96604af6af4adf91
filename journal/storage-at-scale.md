# Storage at scale: native memory, compaction and disk reads

The figures come from a 32-core AMD EPYC virtual machine that ran other work, often a whole cluster. Times vary by a factor of two
between minutes, so only runs made side by side or alternately compare.

## Tables in native memory

Slabs of 1 MiB were humongous G1 allocations. They started a concurrent cycle several times a second, each with a pause of 8 to 19 ms, and
took heap from the young generation.

| Option | Verdict |
|---|---|
| A `MemorySegment` from an automatic arena for each slab | Freed only by a collection of the old generation, which is what should become rare. |
| Shared arenas | Closing one stops every thread for a handshake. |
| A segment object for each pooled slab | One more dependent cache miss in every access. |
| Addresses into a pool of 64 KiB slabs (chosen) | One size, so hash tables are paged and the pool cannot fragment. |

Addresses are unchecked, so lifetimes are explicit. Checkpoints and views count references to a memtable, and a disk read keeps the chain of
memtables that began at its checkpoint. A released table forgets its addresses, so a late access throws. The model test asserts that no
slab is left after random reads, views, restarts and snapshots. A `Cleaner` frees the pool of a crashed simulated node.

`ApplyBenchmark follower`, nanoseconds for one row update:

| Compiler | Heap | Native |
|---|---|---|
| C2, three alternating runs | 701, 1,062, 841 | 948, 1,175, 514 |
| C1 only, one run | 826 | 1,816 |
| C1 with profiling, one run | 1,822 | 4,874 |

So compiled code is as fast as before within the noise, and a cold node applies at less than half its former speed.

**The first touch of a huge page took 7.6 ms**, and 0.19 ms when the host had backed it recently. The first version let the loops take those
faults, about 200 in a node's first minutes. A worker now keeps 32 MiB touched. Its effect on a cluster was not measured alone.

## Resident memory

A node grew by 510 MiB in 300 s. The first suspects were RocksDB's indexes and the allocator's arenas, but the block cache's budget was 460 MiB
and it fills slowly. One run with budgets of 304 MiB in all and a 2 GiB heap, at up to 100,000/s with untimed ids, checked that: the nodes reached
2,530 to 2,590 MiB after about 100 s, and grew by 1 to 3 MiB a sample. That run then lost leaders repeatedly under overload, and its audit was
cut short, by when the nodes had 2,620 to 2,760 MiB. It shows a bound, and no flat line over 30 minutes.

## Compaction and reads

`CheckpointBenchmark` plays one replica with the check-in's keys: 7 million appends, 24 million updates of 2.5 million rows, or 33 million
ids, which is a ninth of 300 million. The block cache has 32 MiB and the files are in memory. One run of each, side by side. Compaction is CPU
for each write over the whole run, and a read is one of the second half.

| Configuration | Compaction, µs: documents, rows, untimed ids | Read, µs: head, body, row, absent id |
|---|---|---|
| A file for each keyspace, 24 runs | 0.96, 0.38, 0.79 | 9.7, 37, 19, 12.7 |
| One file, 10 runs, merging at least 5 (chosen) | 0.88, 0.34, 0.90 | 10.0, 39, 19, 10.4 |
| The same with 4 KiB blocks | 1.00, 0.32, 0.95 | 10.6, 37, 17, 11.9 |
| And a clock cache | 0.94, 0.36, 0.96 | 9.2, 36, 17, 11.8 |
| And pinned level-0 filters instead | 0.94, 0.33, 0.95 | 10.9, 40, 20, 11.6 |
| And whole filters outside the cache instead | 0.97, 0.33, 0.93 | 7.8, 32, 12, 3.9 |

Tuning RocksDB gains almost nothing, except for filters outside the cache, whose memory grows with the data on every replica. One file was chosen
because it needs a quarter of the syncs. Writing a checkpoint costs 0.3 to 0.8 µs for each write and does not grow with the data. Compaction
grows slowly: for untimed ids it was 0.4, 0.7, 0.4 and 1.8 µs in the four quarters, the last with a merge of everything. Timed ids were expected
to need no compaction and cost 0.7 µs, since ids in flight make neighbouring files overlap.

So the gain had to come from reads that are not made:

- **A Bloom filter on the leader** for keyspaces whose reads find nothing. With 33 million untimed ids in a shard and flushed CPU caches, looking
  up a new id took 19 µs of CPU without it, not counting two thread hand-overs, and 2 µs with it, when 0.4% still went to the disk. The filter had
  64 MiB, and building it took 42 s of CPU, including two restarts at a larger size. One run. Two earlier runs gave 92 and 154 µs without the filter; they did not
  wait for compaction, which was about 50 files behind in this one. Storing the filter would save a new leader that scan, at the price of a format and of memory on followers.
- **Warming the cache.** Row nodes spent 0.5 to 0.8 cores on disk reads although all rows fitted in their caches. Leaders had changed after the rows
  were loaded, and each row's first use was a read. A new leader now scans. A later profile at 140,000/s had no disk reads on row nodes,
  but it is one profile and its leaders may have been stable.
- **The page cache.** RocksJava's `SstFileWriter` evicts what it writes, so a leader's first read of each block went to the disk. A replica that
  serves reads now reads each new file once, in order. Not measured alone.

## Leaving the disk to the log

Freeing 64 MiB at once stalled every sync for 13 ms on a file system that discards. Obsolete files now shrink by 2 MiB at a time, and checkpoints
share the compaction rate. `strace` shows that `SstFileWriter` writes back 1 MiB at a time whatever `bytes_per_sync` says. That was left: beside
100 MB/s of such writes, nine syncing threads had a p99 of 0.70 and 0.68 ms, against 0.56 and 0.47 ms with 256 KiB.

The idle scheduling policy for checkpoints and compactions is gone. It had cut p99 by a third in one run, but under saturation it starved the
checkpoints until the nodes refused work, and it delayed safepoints by up to 6 ms. Instead replicas checkpoint at different times, compact at
different numbers of runs, and share two compaction threads.
