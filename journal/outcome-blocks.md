# Outcome blocks, and ids from fast clocks

## The problem

A profile of 0.7.0 at 120,000 check-ins a second gave 3.3 µs of each to its outcome: one key on the leader, and one insertion, sort and file entry on each of three replicas.
A prototype with one record for each 16 ms of id time took 0.3 µs.

## The options

| Option | Verdict |
|---|---|
| The prototype's: one record for each cohort and 16 ms, found by a scan of the interval | At 200,000 ids a second on a shard, one resend would scan 190 KB, and a scan waits for the open batch. Not built. |
| One record for each decision batch, sorted into blocks later by the leader | Writes every outcome to the log twice. Not built. |
| Every outcome in the block of its millisecond, with a summary of hashes in a second keyspace | It would also spare late ids their lookup, but needs a cap for each summary, and a second path for the outcomes of earlier releases. Left for the cold outcomes, which need an index anyway. |
| **A block for each millisecond, written by `append`, only where a batch has six ids of it** | A lookup is two point reads, and expiry stays one range deletion. |

The cost: a filter can show that an id has no record, but not that a block lacks it. A late id whose millisecond has a block reads that block, of at most 32 KiB for each leader.
Hence the minimum of six. Ids whose times are spread over seconds get no blocks, and so neither the gain nor this cost. The cost was not measured.

Only commits without results join a block. Nothing ever rewrites those, so `forget-results`, imports and the expiry of results need no change.

## What went wrong

- The lookup first read the id's own record and then the block. Both reads can go to the disk, and an outcome that is written to the first place during the second read is missed: the id would apply twice.
  The block is now read first, and closed to that millisecond until the lookup ends. `OutcomeStoreTest` fails without that.
- After a split both shards have each block, so a backup held an id twice, and its restore failed. The view now filters by owner.
- The key of a block has seven bytes, and the decoder of a key's time read eight. A property test found it at its 131st seed.

## Measurements

Before cohorts, on 14 cores of a busy machine at 120,000/s, the coordinator nodes took 41.5, 28.1 and 30.7 µs without blocks, and 25.8, 32.2 and 29.6 with them. That shows nothing but the noise.

With cohorts, at 400,000/s on 32 idle cores, three alternating runs each, in µs for each check-in:

| | Without blocks | With them |
|---|---|---|
| The coordinators' checkpoints and applying | 4.9, 2.5, 3.8 | 2.4, 1.4, 1.2 |
| All threads but the JIT | 62.0, 61.9, 62.8 | 63.1, 59.3, 57.9 |
| Steal, core-seconds | 8, 11, 2 | 19, 1, 0 |

That is about 2 µs. Runs that fell behind, which were all three without blocks and the first with them, cost more everywhere, so the totals overstate the gain.

## Ids from fast clocks

`SeenIds` proves most ids new without a read. It had two weaknesses. A new leader trusted only times above the highest stored id, so one id dated a year ahead disabled it for a year.
And its sets formed a ring of 256 intervals, in which a future id held its slot until its time came.

The first rewrite kept one sorted map of intervals, and gave up the farthest when it was full. On paper that fails twice: if all callers are 10 s ahead, the farthest interval is the present one,
and devices in the wrong time zone fill it with one set for each id. So ids over a minute ahead go into one set for each minute, up to 4,096 each, and a new leader loads the stored ids of the future into the same sets.
Beyond 524,288 future ids on a shard, or 4,096 such minutes, the proof ends before the farthest ones.

Left as it was: with a future id stored, a checkpoint's new outcomes are not above all stored keys, so they get no file of their own and are compacted again.
