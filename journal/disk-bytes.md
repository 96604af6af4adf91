# The bytes that a check-in writes

## Problem

The disk syncs about 1.3 GB/s, and tails grow long before that. Release 0.1.0 wrote 2,500 to 4,700 bytes for each check-in, so 400,000 a second
did not fit. The goal was 1,500. All figures here come from a virtual machine with 32 cores and a load average of 15 to 100. Byte counts repeat there, CPU
times roughly, and latencies not at all.

Parsing the logs of a run gave the bytes of one replica, and `lz4 -b` and `zstd -b` what compressing them in blocks would leave:

| Log | Bytes | LZ4, 512 B | LZ4, 1,500 B | LZ4, 16 KiB | Zstandard 1, 16 KiB |
|---|--:|--:|--:|--:|--:|
| Coordinator | 102 | 82 | 77 | 70 | 56 |
| Row | about 245 | 165 | 149 | 135 | 93 |
| Document | 305 | 190 | 153 | 125 | 77 |
| All, three replicas | 1,950 | 1,310 | 1,140 | 990 | 680 |

## Compressing entries, not frames

LZ4 ran at about 450 MB/s and Zstandard at 180. Compressing a sync's frame has the best ratio, but every replica does it: 4 µs for LZ4 and 11 µs for
Zstandard on paper, in series with the sync. Compressing an entry on the leader is done once, also shrinks the network traffic and the log's cache, and leaves an entry readable
by its position. It was the only option built.

A reading is logged twice, in its intent and in its append. Those are about 5 ms apart, and so in different entries and frames; neither option removes that.

With batched prepare and commit records, which came at the same time, the logs took 1,206 and 998 bytes for each check-in in two runs at 40,000/s. The second
run was overloaded and had larger batches. With a minimum batch of 128 bytes, compression cost 7.4 µs at that rate, much more than the 2 µs on paper: the calls are small and the code is cold. The minimum is now
512 bytes, which leaves a lightly loaded shard uncompressed. The overloaded run spent 3.8 µs with it.

## Direct I/O, and zeroing

A C program with nine writers that each sync once a millisecond. CPU µs for each sync, in two runs:

| File | 5 KB, buffered | 5 KB, direct | 38 KB, buffered | 38 KB, direct |
|---|--:|--:|--:|--:|
| Zeroed before | 133, 107 | 108, 95 | 144, 151 | 121, 128 |
| `fallocate` | 201, 191 | 171, 176 | 244, 233 | 168, 176 |
| Growing | 225, 245 | 226, 214 | 242, 269 | 168, 200 |

The plan was to stop zeroing. But a sync of a file that is not zeroed takes twice as long, 0.6 to 1.0 ms against 0.3 to 0.5, so zeroing stayed and became cheaper:

- Direct writes fill no page cache. In single runs at 50,000/s the allocator threads took 4.7 µs for each check-in in 0.1.0, about 1.3 with compression, and 1.2 with direct I/O too.
- Up to eight free segments are kept in place of three. They become free in bursts, and a deleted one was zeroed anew later. Not measured alone.
- The default retention is 512 MiB, which holds about as many check-ins as 1 GiB did. Zeroing doubles the log's bytes until a node has written that much, and then ends.

Buffered, a 5 KB sync was also *counted* as 21 KB, because Linux charges whole folios. Direct, it is 9 KB: a sync rewrites its last block, which at 10,000 syncs a
second is 1,000 bytes for each check-in at 40,000/s and 100 at 400,000/s. `O_DSYNC` saved another 0 to 20% and was left out, since it merges a full disk and a failed sync into one error.

A seal is now a real write. A log that is busy, and so proves each frame by the next one, seals only at its polls four times a second. If it is killed
and exactly its last frame is then damaged, the witness shows that the frame was synced, and the node reports the damage. Without that check,
a cluster with one replica lost the frame silently. Damage to the frame's header still passes for a torn write. The witness does not vouch for such a log, so the replicas recover the frame from their peers.

## Checkpoints and compaction

`bin/experiment CheckpointBenchmark`, for one replica and about as many writes as ten minutes at 200,000/s. One run each, for each write:

| Workload | Checkpoint, µs | Compaction, µs | Bytes |
|---|--:|--:|--:|
| Rows, of which a check-in has three | 0.15 | 0.08 | 5 |
| Timed outcomes | 0.76 | 1.18 | 109 |
| The same, with a file for the tail (chosen) | 0.80 | 0 | 39 |
| Documents (chosen) | 1.09 | 1.05 | 111 |
| With 16 runs, merging 8 | 1.14 | 1.21 | 118 |
| With 16 KiB blocks | 1.11 | 1.30 | 137 |
| With Zstandard | 1.39 | 2.18 | 75 |
| Uncompressed | 0.96 | 0.72 | 281 |

The compaction trigger varies with the directory's name, which moves the documents' figures by a tenth or more. The chosen rows sum to 10.9 µs and 490 bytes for a check-in's three replicas, from 14.2 µs and 710 bytes.

Outcomes ascend, but ids in flight made each file overlap the previous one, so they were compacted like random keys. The keys above the highest stored one now form their own file.
The first threshold, 16,384 keys, would have left over a million small files on a node after 35 days at 40,000/s. It is 262,144, so a coordinator shard under light load still compacts.

A young cluster under light load still writes much more: an overloaded run that committed 46,000/s for 108 s wrote 3,304 bytes for each check-in,
of which the logs were 1,101 and their zeroing about as much. Logs, rewritten blocks and checkpoints should come to about 1,600 bytes at 400,000/s. That is a sum and not a measurement, and it misses the goal. Zstandard for documents would save 110 bytes for 4 µs.

## Why ten minutes were worse than one

A run of 0.1.0 with a twentieth of the vehicles and of every storage budget, at 40,000/s for 126 s, ages the data about as much. CPU µs for each offered check-in:

| Threads | First 14 s | Last 14 s |
|---|--:|--:|
| Document reads from RocksDB | 4.2 | 11.4 |
| Compaction | 0 | 9.2 |
| Checkpoints | 11.6 | 10.9 |

The first minute was overloaded by other work, so its figures are low. Still, compaction starts only after about ten checkpoints, which a one-minute run never reaches, and reading a trip then visits up to ten files.
At 200,000/s, 16 µs more are three cores on top of 24, and this machine's tail [breaks down near 25](speed.md). That is the likely cause; the run at full size was not repeated.
Resident memory grew by 1 to 3 MiB in each 14 s of the second minute. Body reads remain the largest part: a profile spreads them over filters, indexes and blocks of every run.

## Smaller changes, not measured alone

- The log's cache is a ring in place of a deque and a hash map. Its share fell from about 2.6 µs to 0.3 between two profiles, of which the second had larger batches.
- Filters and cache warming start at 100 disk reads a second, not 500. At 40,000/s a document shard is near the old threshold.
- A node has 16 reader threads in place of 4, for data beyond the page cache. A comparison was drowned by other load.
- Applying only at 32 KiB, without the flush at each tick, was tried on one node of three and showed no clear gain. The flush stayed.
