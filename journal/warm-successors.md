# Warm successors, stored filters, and what followers cost

## Problem

A follower kept only its memtables, and 18 to 30 sorted runs. As a new leader it read the disk for nearly every key, scanned for its filters on the threads that write checkpoints, and compacted down to 10 runs, all during its backlog.
On separate machines that was up to 68,000 disk reads a second ([separate-machines-0.7.0.md](separate-machines-0.7.0.md)).

## The successor's cache

| Option | Verdict |
|---|---|
| A table below the memtables, filled by each checkpoint | Not built. It saves the inserts of overwritten keys, which are few, and a new leader would take its path for misses on every first read. |
| **The leader's cache, updated with the memtable** | Chosen. The worker that applies a batch updates both, and a scan adds the older keys. A new leader uses it as it is. |

- A follower has no reads to learn from, so each role names its keyspaces. Replicating the leader's choice would have been a new record in every backup, split and archive.
- A keyspace with appends is left out. Its values outgrow any cache, and would take the leaders' memory. So the first read of each such body still goes to the disk.
- A warm follower may use half of a leader's share, and the leaders get what it leaves.
- After a takeover the third replica becomes the successor, on a node that has just taken over other shards. It waits 5 s before it warms up.

A row node and a document node of nine are stopped at 80,000 check-ins a second, with 2,000,000 vehicles, on 14 cores of a busy machine. The 6 s from then on, in three pairs of runs:

| Successor | Disk reads of rows | Of documents | p99, ms | Failed |
|---|--:|--:|--:|--:|
| Cold | 62,039; 56,503; 76,529 | 27,695; 29,324; 25,588 | 925; 888; 3,555 | 0; 0; 4.3% |
| Warm | 6; 6; 6 | 8,922; 9,136; 9,250 | 5,472; 692; 872 | 0 |

The first pair is from before the wait of 5 s. The reads are gone, but each variant had one slow recovery, so these runs show no certain gain in latency: this data fits the page cache.
With warm successors, the row and document nodes used 3.9 to 4.2 cores before the fault, and with cold ones 4.0, in the first two pairs.

## Stored filters

Each checkpoint appends the hashes that changed a filter, 8 bytes for a new key, and its own position to a file beside the database, with one more sync. The file is rewritten once those outgrow the filters.
A filter that lacks a key would give a wrong answer, and release 0.7.0 writes checkpoints without it. So it is used only if the file names the opened checkpoint, which also needs no version gate.
Records in the database itself would be atomic, but would enter every archive and copy, and leave garbage for each rewrite. The time that this saves at a restart was not measured.

## Yielding

A node defers compactions up to 32 runs while it is slow, busy or taking over, and all its background scans share one pace. Before, each of 11 new leaders scanned at full speed. These two were not measured alone.

A slow node's followers do not stop applying. The log reaches its retention size in seconds at a high rate, and a machine is slow for minutes, so the work would only move. They begin no warm-up, and leave applying to the workers.

**The first version made slow machines worse.** It dropped the cache and the filters when a node was found slow, and 10 s after a replica ceased to be the successor. On 12 machines, one with 4 cores of steal was found slow six times in 200 s, for seconds each.
Its checkpoint threads, which scan for filters, and those of its two peers then ran at 0.9 cores for 10 to 20 s at a time, against 0.2 elsewhere. Repeated scans are the inferred cause. A cache now stays for a minute and filters for ten, whatever the node's state,
and followers' filter scans run at a fifth of the pace. That has not run on separate machines yet.

## The cost of applying and checkpointing

Three replicas, 120,000 check-ins a second on 14 cores, 1,000,000 vehicles, seconds 60 to 120 of one run before warm successors. Microseconds for each check-in, from a profile:

| Applying | 4.2 | Checkpoints | 3.1 |
|---|--:|---|--:|
| Cache misses, overlapped | 1.2 | LZ4 | 0.7 |
| Writing the tables | 1.2 | Sorting | 0.5 |
| Decompression | 0.9 | Cache misses, overlapped | 0.4 |
| Decoding and hashing | 0.3 | Writes and syncs | 0.3 |

The leaders' loops spend another 1.6 on compressing the entries. In a document node's compactions, 40% is Zstandard. **No cut was found.** `ApplyBenchmark`, both variants side by side on busy cores:

| Tried | Result |
|---|---|
| LZ4 for merges whose inputs are under 10 minutes old | Documents, seconds 105 to 210, one run: compaction 796 → 837 ns, reads 1,314 → 1,208 ns, bytes written 65 → 87. The larger runs were rewritten more, so the expected third was not saved. |
| Chunks of 512 KiB on followers | Rows, three runs: applying 252, 245 and 255 → 231, 233 and 248 ns. A node's takeover rose from 4 to 13 ms, and the longest call from 0.8 to 2.2 ms. |

What remains is memory latency and compression, once for each replica. A large gain needs followers that take the leader's files and apply nothing, or fewer records for each transaction.
Installing files as a snapshot does would reopen RocksDB for each checkpoint, so that needs replicated ingestions and compactions, and was not built.
