# Flat state in the participant's server and lock table

`modules/transaction` cost a check-in about 9 us and 3,300 B: for each of its four branches a request, a list of commands, a copy of each command, three
lambdas, an execution, a vote, a reply, an attempt id, a key wrapper and a list of holds. [docs/internals/data-path.md](../docs/internals/data-path.md) describes what replaced them.

## Method

The figures are single runs of `bin/experiment CheckinCost` on four cores of a machine that was busy otherwise. The same code varied by a third in CPU time
between runs, and other parts changed meanwhile, so CPU is given as the share of all samples whose innermost frame of the product is in this module.
Bytes are those allocated in its packages, and leave out the branches, locks and holds that a store creates.

| Step | Share of CPU | Bytes |
|---|--:|--:|
| Before | about 8.5% of 106 us | 3,300 |
| Flyweights, cursor, replies from the branch; callers still copying, no lock token in `Commit` | 9.4% of 101 us | 3,640 |
| The coordinator and the row store use them | 8.3% of 97 us | 830 |
| The document store too; recent hashes, bucket bitmap, young arrays | 7.6% of 130 us | 300 |
| Lookups without virtual calls, and preloading ([flat-row.md](flat-row.md)) | 6.8% of 109 us | 300 |

**Removing objects removed little time at first.** What remained were cache misses, which the objects had not caused. The budget of 3 us is not shown to
be met: the last run gave 7.1 us, with 50 runnable threads on 32 cores, and no method has more than 0.35% of the samples. A branch alone takes about 0.4 us (below).

## What each change gained

| Change | Before | After |
|---|---|---|
| A lookup by id scans the hashes of the last 1,024 branches | 260 B of ids and map nodes; `BranchTable.remove` 0.55% | 30 B; under 0.1% |
| A bitmap of used buckets, and a bucket array that is cloned to stay young | `LockIndex` find and remove 1.4% | 0.74% for the whole class |
| A queue builds each error once | 102 ns and 320 B for a refusal | 39 ns and 48 B |
| A queue describes its key on demand | 328 ns for the only waiter of a key, with a cheap description | 279 ns |

The last two rows are from a loop over a lock table alone, with 25 keys. They also show that the lock table is not why hot keys collapse: a wait costs 0.2 to 0.3 us
whatever the queue's length, where a commit of `exclusive` cost the coordinators 1,270 us. So the queues kept their library sets.

The map by id was meant to be rare, since requests carry a lock token. But one `Execute` that arrives out of order, or one `Abort`, mapped every branch in flight.

## What failed

**Reusing branches, locks and holds.** 16 servers with a stub store, batches of 16, and the CPU cache overwritten between batches; the median time for one
branch from `Execute` to `Commit` in three alternating runs:

| Slots | ns |
|---|---|
| allocated fresh | 461, 351, 428 |
| taken from a stack of free ones | 428, 457, 393 |

There is no difference above the noise. With reused slots every late callback would need a
generation. Fresh slots stay, at about 1,200 B for each check-in with the stores' fields. Primitive arrays were tried later ([flat-row.md](flat-row.md)), where the map by id and the bucket bitmap were also replaced.

**Avoiding the collector's write barrier** by cloning arrays so that they stay young, storing enums as ordinals, and skipping stores of an unchanged array. The cloning was
measured only together with the bitmap, the skipping gained nothing ([flat-row.md](flat-row.md)), and the figure that suggested all three came from page faults
([flat-gateway.md](flat-gateway.md)). They were removed; the tables above were measured with the clones in place.

**Handing a freed lock over within the message that freed it,** rather than at the end of the iteration, so that the next holder's writes share a log entry with
the commit. `ContentionExperiment EXCLUSIVE` committed 211, 211 and 211 a second without it, and 212, 212 and 211 with it: both entries already left in the same
iteration. It was removed again.
