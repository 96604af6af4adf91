# The flat row participant

A check-in is three `row.add`s. They cost `rowstore` 2.7 us and 2,400 B on the row loops, in objects for each command, column, value, request and lock.
Figures are from `bin/experiment CheckinCost` on four cores of a busy machine, where the CPU time of one package varies by a third between runs.

## Commands in place, and one entry for each row

A command is a reused view of the request's bytes, and a row is edited by copying the bytes around the changed columns. The lock is the loaded row, and a hold is
the pending write. While one attempt alone adds to a row, its reservations are all the escrow state there is; the sums for each column are made when a second one adds.

That halved the allocation, to 1,190 B, and did not lower the CPU time (3.0 us with `rowstore.format`). What is left of both is the state that must outlive a message:

| Object | Bytes for each check-in |
|---|--:|
| three branches, mostly the fields of `Branch` | 540 |
| four reservations | 190 |
| three holds | 170 |
| locks and their rows | 160 |

The time is in the first read of each of them when the commit arrives, not in instructions. The earlier code hid those misses by preloading, which this step removed.

## Preloading

The inbox shows a handler its next messages, up to 32, before it delivers them. A participant then reads, in two short loops, the cache records that the Executes will
need and the branches that the Commits name. Nothing is copied or delayed. One run switched between the variants every 100 ms and took the thread's CPU time for each
message that a row loop handled. The groups had 15 messages on average. Each cell is one 15 s window:

| Variant | ns for each message |
|---|---|
| no preloading | 2,063; 2,099; 2,131 |
| values only | 2,017; 1,932; 2,028 |
| branches only | 1,958; 2,056; 2,094 |
| **both** | 1,807; 1,860; 1,843 |
| no preloading, and no stores of references into old views | 2,084; 2,100; 2,125 |

Both together save 12% of that time. G1 fences each store of a reference into an old object, so the last variant replaced the views every few hundred requests and skipped
stores of an unchanged array. It gained nothing here and was dropped.

With preloading, and without two lambdas for each prepare record, `rowstore` and its format cost 2.5 us and 1,040 B. The goal was 1.3 us and 300 B.

## Reusing the records

Only reuse could reach 300 B. It was tried with free lists and without the generation checks that late callbacks would need, so these figures favour it.
One run switched variants every 550 ms; each cell is one window of 13 s:

| Reused | ns for each message | Bytes for each message |
|---|---|--:|
| **nothing** | 1,747; 1,725; 1,628 | 240 |
| locks, holds and reservations | 2,044; 1,905; 1,885 | 170 |
| branches too | 2,123; 1,947; 2,082 | 80 |

Reuse saves two thirds of the bytes and costs a fifth more time, so the records are freshly allocated. The likely causes are that a new branch lies next to its hold,
lock and row while reused ones are scattered, and that each link between old objects costs a fence.

## Removing work

At 340,000/s the row loops of real processes took 11.4 us for each check-in. The participant had 7.5 of them, and Raft and the sockets the rest. The goal was half.

The trials ran three shards over the real `LeaderStore` and `Inbox`, without Raft or sockets. Each shard had 250,000 rows and 25 shared ones, and got 108 adds and as many commits in an
iteration, the commits shuffled and 5 to 11 iterations late. The versions had a class loader each and took turns on one core, with 2 MB of the CPU cache overwritten in between. Figures are
medians of three windows, for one add from `Execute` to `Commit`. That took 900 to 2,300 ns depending on the machine's other load, so only ratios count. Copies of one version differed by up to 4%;
where a row has several copies, it gives their mean.

| Change, each alone | Time | Kept |
|---|--:|---|
| No `HashMap` of branches by id | -3% here; 1.1 of the 7.5 us in real processes | yes |
| The commit overwrites the cached record through the address that its read found | -9% | yes |
| Lock buckets are preloaded, in place of a bitmap that spared their reads but not their stores | -4.5% | yes |
| Flags in `Executed`, no second decoding of an `Execute`, and adds applied in one pass over the row | -4% together, four copies; each within the noise | yes |
| The chains by id are linked from stored hashes, not from the branches | -2%, four copies | yes |
| Preloading a commit's branch, hold and lock in separate passes | +6% | no |
| Preloading the first lock of each bucket too | 0 | no |
| Varints without loops (`Long.expand`, `Long.compress`) | 0 in one run, +6 to +12% in another | no |
| Prepare records without their redundant fields: 31 for 33 bytes in the log | 0 | no |
| Integers of a row decoded once; the command's type and the layout's flags in fields; preloading before votes | 0 each | no |
| Records encoded straight into their segment, without the case of long ones | -2% | no |
| Groups of 64 messages for 32 | -2%, within the noise | no |
| No sampling of hot keys, as a bound | -4% here; 0.04 us in real processes | no |
| No list of a lock's holders, as a bound | -1% | no |
| No LZ4, as a bound: 55 for 33 bytes in each replica's log | -7% | no |

Together the kept changes took an add from 1,864, 2,463 and 1,870 ns to 1,528, 2,007 and 1,489 ns in three windows, with three copies of each version: 19% less.

The map was meant to be rare. But a read's `Confirm` gave its branch a new number, so its `Release` looked it up by id, and each such lookup moved every branch older than the last 1,024 into the map.
A shard has about 2,000. The trial understates this, probably because its map stayed in the last-level cache. Now only the sweep renumbers a branch, so a busy one is also asked about every 250 ms.
In `CheckinCost`, one `Execute` in 400 still needs a lookup by id, because it arrives after one with a higher sequence number. That run also showed commits without preloading: the inbox
skipped runs of under four messages, and one message now holds up to 64 commits. It preloads every run.

Forbidding the compiler to inline `writeVarint` and `readLongVarint` cost 9%, which probably explains the longer varint code's loss. With one process for each set of JVM options, deeper inlining and
the parallel collector gained 2 to 3% each, and allocation prefetching, no loop unrolling and AVX2 nothing.

**Software prefetching stays.** Without the inbox's preloading, an add took 29 to 51% longer in the final code, and 23 to 27% before the lock buckets joined it.

**One probe for the lock and the cached value is refuted.** Its bound is a lock table that neither hashes nor indexes a key which one attempt alone uses. That gained 9% before the buckets were preloaded, and 2% after,
in three copies. A real one would still need the index for ranges, partitions and uncached rows, and would have to pin locked records.

**Slots in primitive arrays are refuted.** A model handled the same messages, reads, records and preloading, but only granted adds, without schemas, waits, limits or acknowledgements. Each row has two copies:

| State | Bytes allocated | ns, in three windows |
|---|--:|---|
| the product, with the first three changes (one copy) | 457 | 1,739; 1,520; 1,597 |
| model, objects as large as the product's | 398 | 1,325; 1,189; 1,234 |
| model, objects with a 56-byte branch | 262 | 1,261; 1,135; 1,188 |
| model, a ring of branches and a pool of locks in `long[]` and `byte[]` | 36 | 1,267; 1,142; 1,188 |

Arrays gain 50 ns, or 0.15 us for each check-in, and smaller objects gain as much. The first comparison showed 10%, before the models preloaded their buckets.
The model also bounds any rewrite at a quarter: the rest is the messages, the cache, the records and their compression. So the goal was missed.

## A row that changes outside Twofold under a prepared add

A prepare record holds an add's deltas, not the row. A new leader that found the row gone, the column null or the sum overflowing halted, and so would each successor.
The add is now ordered before the outside change, which overwrote it; the transaction's other writes commit. Keeping the old row in the dirty set until the decision would
let the add win instead, but it would log every row twice for a case that the guard trigger already forbids, and records of earlier releases would still need this rule.
