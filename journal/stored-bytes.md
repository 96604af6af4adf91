# Stored bytes, and the number of files

## Compression

The records of one shard after `bench checkin --vehicles 4000 --rate 12000` were rewritten with RocksDB's `SstFileWriter`, filters and indexes included, on four shared cores.

| Compression, block size | Bytes of a reading, with its share of the head | ns for a document of 3.9 KB | Bytes of an outcome |
|---|--:|--:|--:|
| LZ4, 8 KiB (before) | 37.4 | 8,700 | 37.1 |
| **Zstandard 1, 8 KiB** | **18.2** | 15,700 | **31.9** |
| Zstandard 3, 8 KiB | 19.1 | 15,000 | 31.7 |
| Zstandard 9, 8 KiB | 16.8 | 96,000 | 31.5 |
| Zstandard 1, 32 KiB | 17.3 | 12,200 | 30.7 |
| Zstandard 3, 8 KiB, with a dictionary | 20.5 | 32,000 | 31.8 |

The guess was that a higher level or a dictionary would gain most. Both lose to level 1, whose entropy coding suits digits. Larger blocks gain 5% and make each point read decompress four times as much.
`bottommost_compression` covers only the oldest run, which may hold a third of the data, so all levels above 0 use Zstandard. An earlier run with 2,000,000 vehicles gave 48 and 42 bytes under LZ4,
so short trips and longer ids cost more than this table shows.

An outcome keeps its format. Half of it is the fingerprint of 16 bytes, and a shorter one would weaken the detection of ID_CONFLICT.

## Small files

Each checkpoint gives the new outcomes a file that overlaps no other, and ingestion puts that into the last level. No compaction ever selected those files. At one checkpoint in 22 s a shard had
137,000 of them after 35 days, all in LZ4. With tiny files on four shared cores:

| Files | Checkpoint | Export and its deletion | Opening |
|--:|--:|--:|--:|
| 1,634 | 10 ms | 0.1 s | 0.04 s |
| 16,040 | 46 ms | 0.8 s | 0.3 s |
| 64,040 | 162 ms | 4.0 s | 1.9 s |
| 156, after merging those in 32 s | 16 ms | 0.1 s | 0.9 s |

A replica now merges adjacent files below 16 MiB after every 64 new ones. That rewrites an outcome once at high rates, and a few times at low ones. Expired outcomes are still dropped as whole files.

## Growth in `bench soak`

One run of 240 s at 200,000/s had grown to its end (record-expiry.md). A tenth of its vehicles and rate, with one replica, no archive and LZ4, gave these megabytes:

| Second | 60 | 120 | 150 | 180 | 210 | 240 |
|---|--:|--:|--:|--:|--:|--:|
| Documents | 35 | 93 | 130 | 83 | 85 | 93 |
| Outcomes | 33 | 74 | 48 | 52 | 78 | 52 |

Nothing is freed in the first two minutes, and then both are level. An outcome waits for its 30 s, up to 15 s for the deletion of its range, and up to 30 s each for the end of its file and for the next checkpoint.
A busy vehicle's trip takes 60 s to fill and 30 s to expire, and a compaction then waits for a quarter of the keys. These delays are constants, so they matter only beside a period of 30 s.
That explains the first two thirds of the large run. Its last third and its latencies remain unexplained.
