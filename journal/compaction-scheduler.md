# Compactions and descriptors are budgeted for the node

## Problem

All RocksDB instances of a process shared two compaction threads, and a running compaction is never preempted. Two merges of about 90 MB at a `compaction_rate` of 1 MiB stopped all writes of a node after a minute:
each shard reached 64 files in level 0, and the log filled. At the default rate two shards of 100 GB do the same. Shards of one role grow in step, so their long merges coincide.

Each instance could also keep 4,096 table files open. With a limit of 1,024 and 42 replicas, two nodes of three halted within a minute.

## Options

None of the first three was built.

| Option | Why not |
|---|---|
| RocksDB's `BOTTOM` pool | It takes every merge into the last level, so a small shard's full merge waits behind a large one with its files locked. Large merges into other levels still take both `LOW` threads. |
| A thread for each instance | All large shards would merge at once, and the node reserves disk space for one. |
| Switching `disable_auto_compactions` | Each switch rewrites a file, and the size of the next merge is unknown. |
| **Pick the merges in Java, and run `compactFiles`** | Chosen. |

`CompactionScheduler` has three lanes, for merges of up to 4 s at the compaction rate, up to 240 s, and more. A merge that waits locks no file, so its shard can merge newer runs meanwhile.
The scheduler can also defer, and a change of a replica's trigger no longer rewrites RocksDB's options.

`MergePicker` keeps the rules of universal compaction, with one addition. `compactFiles` refuses a second merge into level 0 of one instance, so a merge of over 16 s must end in a higher level.
In `MergePickerTest`, a shard grows to 1 TB in 50,000 checkpoints of new keys:

| Trigger | Rewrites of each record |
|--:|--:|
| 8 | 7.3 |
| 12 | 6.9 |
| 18 | 7.2 |
| 30 | 6.7 |

RocksDB's own picker had 7.2 to 8.3 at a trigger of 8 and a similar age ([flat-storage.md](flat-storage.md)). A real shard of that size was not run.

With the scheduler, the node with two long merges kept committing for the whole 150 s of the same experiment.

## Descriptors

`OpenFileBudget` gives each instance an equal share of half of the limit, rounded down to a power of 2. RocksDB's table cache has 64 shards by default, each of which holds at least one file, so it now has 4.
The 42 replicas then kept about 640 descriptors open, of which 160 were table files, for two minutes.

The first version gave a lone instance the whole budget. Each opening then rewrote the options of all others, and RocksDB never closes the files that it has pinned under a higher limit. Shares now assume at least 16 instances.

Shares by size were not built. A read of a file that is not open costs its opening, so `deploy/twofold@.service` now allows 524,288 descriptors, enough for 256 GiB in each of 63 replicas.
