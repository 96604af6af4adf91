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

## A row that changes outside Twofold under a prepared add

A prepare record holds an add's deltas, not the row. A new leader that found the row gone, the column null or the sum overflowing halted, and so would each successor.
The add is now ordered before the outside change, which overwrote it; the transaction's other writes commit. Keeping the old row in the dirty set until the decision would
let the add win instead, but it would log every row twice for a case that the guard trigger already forbids, and records of earlier releases would still need this rule.
