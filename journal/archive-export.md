# Exports from the archive

Month-end billing needed either a snapshot, which one lost node ends, or a whole backup through one process. Neither could be repeated for midnight. The archive already has every instant, so the export reads that, and no cluster takes part.

## Choices

| Question | Options | Choice |
|---|---|---|
| Prepared transactions at the point | A prototype read 32 points under load, across two splits. Without the coordinators' commit records, billing differed from the trips at 9 of them. | Settle each shard as a snapshot does, with the commit records of every coordinator shard |
| Documents in Parquet | Verbatim JSON wrote 2.0 to 2.8 million readings a second on one warmed core, at 19.8 bytes each. Typed nested columns wrote 0.8 to 1.1 million, and need a schema. | Verbatim JSON |
| The writer | `ParquetWriter` needs Hadoop. `ParquetFileWriter`, the layer below, runs without it. | `ParquetFileWriter` |
| Resuming | A record for each file would still need the shard restored again, which is most of the work. | A record for each shard |
| A pin in the cold tier | It needs the right to write there, and an abandoned export would block deletion. Segments outlive their point by the deletion delay, and a missing one is an error. | None |

## Measured

On nine cores that other work shared, with SeaweedFS on loopback as the cold tier. Each figure is of one run.

Seven points of an archive of `bench checkin` at 4,000 a second had equal totals for billing and trips in DuckDB. Five were under load, with commit records in flight. Two followed splits, and ran as three concurrent partitions.

| 100,000 cold trips, 10,000,000 readings, four shards, to Parquet (191 MB) | Wall time | CPU time |
|---|--:|--:|
| First version | 33 to 40 s | 83 s |
| Each page's scan of the bodies ends at its heads | 11 s | 33 s |

A view reads a page of bodies and then their heads. Among cold documents there is no body, so each page of 256 heads searched the rest of the shard, through the tombstones of all moved bodies. Snapshots and backups had the same cost.

The 33 s include the JVM's start, the JIT, a profiler and the replay of 456 MB from the archive. The phase that writes ran at 1.8 million readings a second on up to four threads. The aim of 1,000,000 for each core is not shown. With a heap of 256 MB, the first version completed on one thread, with S3 as the output.

## Open

- Each coordinator shard is restored whole, with its outcomes, for a few kilobytes of commit records. A base could store those records separately.
- Partitions divide shards, so the largest shard bounds the time.
