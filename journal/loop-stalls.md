# Storage work that held a loop

## Problem

Dropping a table of 2,000,000 rows caused 98 elections in a minute, and a scan with `limit: 1` after 500,000 deletes timed out. Both had one kind of cause:
work in proportion to a memtable, in one loop callback. Reading the code for that kind found six more.

| Work | Was | Is |
|---|---|---|
| Deleting a range in a memtable | A tombstone for each key, which the next leader's scan walked | The range hides the records below the arena's current address |
| Deleting a range in the cache | A pass over all records | A record counts the ranges that it has been checked against |
| The first scan of a keyspace | A sort of all its keys | The loop appends addresses to a list, and the scan's worker sorts them into runs |
| Passing tombstones | Unbounded in the memtable, and 16 stored keys for each trip to the worker | Steps that grow to 1,024 keys |
| Growing a hash table | A rehash of everything | Extendible hashing: one slab splits |
| Compacting a cache's arena | A copy of everything | Eight records for each write |
| Applying a backlog | 1 MiB at a time | 128 KiB |
| Decoding a page of 10,000 rows | 2 to 14 ms on a coordinator's loop | On a worker |

## Options that were not built

- **Freezing the memtable at a range deletion** needs no address bound, but forces a checkpoint and a merge for each one.
- **Emptying the cache** at a range deletion would send every other table's reads to the disk. It remains as the answer to 128 deletions in one term.
- **A log-structured cache** would not fragment, but bodies that each append invalidates would push live heads out.

A segment of the hash index cannot split if its keys share a hash prefix, so each table multiplies hashes by a random number.

## Results

Single runs at 10,000 check-ins a second, with a load average of 35 to 90 on 32 cores, so the latencies are upper bounds:

| Workload | Elections | Unrelated p99, ms | The neighbor |
|---|---|---|---|
| `drop-table` | 0, 0 | 57, 50 | Dropped in 0.19 and 0.10 s |
| `sparse-scan` | 2, 0 | 56, 38 | Median 0.44 and 0.91 s, none failed |
| `bulk-read`, before decoding moved to a worker | 0, 0 | 125, 141 | 60 and 80 pages a second |
| `bulk-read`, after that and with preloaded lookups | 0 | 79 | 88 pages a second |

The cause of the two elections was not found. Logging each loop phase above 2 ms of CPU time found the coordinator's decoding.

`ApplyBenchmark` shows what this and decompression cost, in nanoseconds for three mutations, side by side:

| Replica | 0.1.0 | Now |
|---|---|---|
| Follower | 368, 419, 444 | 448, 511, 511 |
| Leader | 444, 502, 601 | 532, 701, 729 |

That is a fifth more. A profiled pair of runs showed no difference, and 25 ns in decompression. A mutation still costs about one memory load and allocates nothing.

## After the flat data path

Single runs of 12 s, with nine nodes in one process on 4 cores and 500 check-ins a second. An iteration's CPU time includes its sockets.

| Workload | Iterations above 1; 2; 5 ms | Unrelated p99, ms | The longest |
|---|--:|--:|---|
| `drop-table` | 141; 20; 1 | 48 | Linking code at its first use |
| `sparse-scan` | 173; 33; 2 | 22 | Nothing of the scan's |
| `bulk-read` | 670; 43; 0 | 40 | Steps of several shards' scans in one iteration, 3.5 ms |
| `snapshot`, 200,000 vehicles | 213; 53; 9 | 51 | Loading classes for the first snapshot, 7 ms |
| `feed` | 16; 3; 1 | 19 | Clearing a new memtable's index, 8 ms |

[Large documents](large-documents.md#copies-on-loops) had the long ones. A scan also walked all locks of its transaction, as in 0.2.0; an owner of over 1,024 now sorts them.

Simulated callbacks take no time, so `LoopStallTest` bounds what each allocates, to 3 MiB. It fails if messages copy their commands. It cannot see work that allocates nothing.
The commands of one request still run in one callback unless their rows are large, and so do its prepare and its commit.
