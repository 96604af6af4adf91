# Storage: memtables of our own, and RocksDB fed with sorted files

## Problem

A check-in makes about 16 mutations, and each is applied on three replicas. Two thirds of them put
or delete a record that lives for a few milliseconds: a prepare record, an intent or a commit record.
A plain RocksDB write costs several microseconds, so 200,000 check-ins a second would spend most of
the machine there.

## Method

`CheckpointBenchmark`, as of commit `03deef7`, plays one replica. An operation is one durable write plus one transient put and
one transient delete. Half of the operations go to 3% of the keys, values compress to half, and a
checkpoint follows every 50,000. It reports the process's CPU time, which includes compaction, the JIT
and generating the data, and all bytes written. The first two tables are three runs with new seeds on
a 32-core AMD EPYC, all variants running side by side: the median, and the worst run in brackets.

## Sorted ingestion against plain RocksDB writes

The plain variant uses write batches of 100 with RocksDB's log off, `singleDelete` for transient
records, and a flush as its checkpoint. 3,000,000 operations:

| Workload | Ingestion, µs | Plain, µs | Ingestion, bytes | Plain, bytes |
|---|--:|--:|--:|--:|
| Rows: 25 B over 250,000 keys | 2.0 (2.6) | 4.8 (5.1) | 27 | 20 |
| Outcomes: 70 B, ascending keys | 1.6 (2.3) | 4.9 (5.8) | 50 | 108 |
| Appends: 110 B over 62,500 keys | 2.6 (3.5) | 6.3 (6.8) | 162 | 137 |

Ingestion takes a third to 40% of the CPU. It was also expected to write less everywhere, and does so
only for outcomes. The likely cause is that its file for each keyspace reaches the compaction
trigger sooner than one flushed file does. It has a second merit: the data and the applied index become
durable in one manifest record, so an append is never replayed twice.

## Merge operands against rewriting documents

800,000 appends, after which the busiest documents have 23 KB:

| Stored as | µs | Bytes |
|---|--:|--:|
| A merge operand | 3.8 (6.0) | 110 |
| A put of the whole document | 10.4 (13.9) | 449 |

The rewrite's cost grows with the document, and this leaves out its larger log entry.

## Compaction

Bytes written for each operation, one run each. They vary little between runs.

| Configuration | Appends, 12.5 million | Rows | Outcomes |
|---|--:|--:|--:|
| Leveled, defaults | | 44 | 101 |
| Leveled, `bottommost_file_compaction_delay` of a year | 290 | 44 | 50 |
| The same, base 64 MiB and multiplier 5 | 309 | | |
| The same, base 128 MiB and multiplier 4 | 303 | | |
| Universal | 221 | 26 | 50 |
| Universal, outputs split by keyspace, with live transient records (chosen) | 227 | 28 | 50 |

The first guess was that files with ascending keys would never be rewritten. They were, once each:
while a snapshot is open an ingested file gets a sequence number, and RocksDB compacts files of the
last level just to clear it. Smaller level multipliers were expected to help appends and did not.

Universal compaction may not visit an expired range for weeks, so a range deletion also drops the files
that lie within it, unless a backup is reading them.

## Applying mutations

A profile at 90,000 check-ins a second put 1.5 cores in applying, mostly in two dependent cache misses
for each key: the slot and then the record. Batches now wait until 32 KiB are pending or a read needs
them. Groups of 64 mutations load all their slots, then all their records, and are then applied. The
read cache moved from the write call into the same pass.

`ApplyBenchmark follower`, nanoseconds for one row update (three mutations) in the last of four
rounds, three alternating runs:

| Version | Runs |
|---|---|
| One mutation at a time | 519, 725, 836 |
| Groups, with reused key and value objects | 276, 383, 295 |

Grouping alone gave 358 against 548 in one run, and made every decoded mutation escape to the heap,
which the reused objects undo. Keeping outcomes out of the read cache, and reusing arrays in the
checkpoint writer, were not measured by themselves.

`SstFileWriter.put` takes 300 to 400 ns for a small row. Direct buffers, no compression, no filter,
unpartitioned filters and 32 KiB blocks each changed that by less than the noise, so none was kept.

## Under load

100,000 check-ins a second for 90 s, with 9 nodes on one machine and 3 GiB heaps:

| Node | Memtables, MB | Checkpoints | Log, MiB | RocksDB at the end, MiB | Resident memory, GiB |
|---|--:|--:|--:|--:|--:|
| Coordinator | 112 to 280 | 19 | 577 | 276 | 3.3 |
| Row, 16 replicas | 18 to 71 | 65 | 579 | 81 | 3.3 |
| Document, 32 replicas | 87 to 175 | 192 | 577 | 415 | 3.3 to 3.6 |

The log's size, not the memtable budget, starts the stores' checkpoints. The document node grows as its
block cache fills. After one node of each role was killed, all three served again in 5.7 s.

Later work on memory, compaction and disk reads is in [storage-at-scale.md](storage-at-scale.md).

## Rejected, and mistakes

- **Pinning unapplied writes in the read cache.** An append has no whole value to pin. A separate small
  map of unapplied writes serves both cases, and lets the cache evict anything.
- **`multiGetAsList`.** It returns only values, with no status for each key, so a failed read could pass
  for an absent key. The readers call `get` for each key of a batch.
- **Dropping a transient record on deletion without asking whether a checkpoint has it.** A record that
  is put, checkpointed, put again after a restart and then deleted would come back. So the table loads
  the keys of stored transient records when it opens.
- **Halting when a received snapshot finds the disk full.** The simulator hit that in 2 of 400 seeds
  and rightly failed them. The replica now keeps its old state.
- **RocksJava's own loader** leaves a copy of the native library in the temporary directory for each
  killed process. The copy is now deleted as soon as it is loaded.
