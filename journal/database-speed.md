# The check-in on PostgreSQL and MongoDB

Release 0.4.0 held 40,000 check-ins a second on 32 cores at a p99 of 111 to 164 ms, and collapsed when MongoDB was overloaded: 4,242 of 12,000/s committed on 12 busy cores.
A prototype on those 12 cores measured each change by itself, in mongod's µs for each check-in on `aged` at 8,000/s. Differences under 20% are noise.

| Change | Prototype | What was built |
|---|---|---|
| WiredTiger's eviction targets | 569-605 to 440-503 alone; 486 to 253 after the others | `bin/databases` sets them, and `status` warns. |
| Flush once a second | 361; postgres 80 to 29 | The delay is 10 ms for each write of the last second, up to 1 s, and 250 documents go at once. Larger batches gain nothing in the server, and planning them stalls the loop. Documents that are large or hot are flushed promptly. |
| Update by `_id` alone | 376; half in a loop without Twofold | See below. |
| One aggregation for a node's shards | 289 to 182 on `checkin`, together with the next row | `SharedReads`. A reply over 1 MiB is discarded, since its callers hold it without a permit. |
| Read during flushes | p99 116-266 to 95 ms | `SessionReader` (R141) |
| Two bulk writes for each node | p99 537 to 173 ms, but the first run had a checkpoint | Not built: it caps mongod at six cores. A batch that takes over 500 ms halves the next one instead. |
| Read at the change stream's checked time | Not measured alone | Not built: 11 tests failed, since a read missed a forged flush. |

## The version check stays

The prototype dropped the version from each update's filter, which lets the server skip its planner. That also dropped the last check against a repeated append, and would have needed a model.
The flush now reads all its documents' `_twofold` with one `find` in the same transaction, compares the versions itself, and then updates by `_id`.
The read has the transaction's snapshot, and a later change makes the update conflict, so this is the same compare-and-set. Its cost was not measured apart.

## Reads beside flushes

Checks for foreign writes stay in one sequence with the reads. In the prototype they overlapped, so an older read's empty report could replace a check's newer one, and refill the cache with documents from before the foreign write.
Repeating an overtaken read could starve if the document is flushed faster than it is read, so the repetition runs between two flushes.

## The limit moved to the document nodes

`checkin` with 2,000,000 vehicles on 32 idle cores, at `da7996f1`; one run of 15 s each, after 25 s of warm-up:

| Offered/s | Committed/s | p50 ms | p99 ms | Flush lag s | Cores: document nodes, mongod, postgres | Document loops in iterations over 1 ms |
|--:|--:|--:|--:|--:|---|--:|
| 40,000 | 39,944 | 19 | 122 | 0.5 | 6.4, 6.3, 1.2 | 46% |
| 60,000 | 60,134 | 37 | 154 | 0.9 | 7.1, 8.8, 1.9 | 74% |
| 80,000 | 74,646 | 136 | 6,226 | 4.2 | 7.5, 8.9, 2.1 | 91% |

The guess was that mongod would be the limit again. It was the six event loops of the document nodes, while seven cores were idle.
On four shared cores, planning a patch took 38% of a loop's samples: each reading was parsed six times, at the vote, the commit and the flush.
Keeping the vote's plan for the commit would save two of those, but must be invalidated with the cache. `PlainJson` needs no state and brought planning to 16%.
A local document node with MongoDB also gets twice the loops.

The same runs at `9e357d50`, which has those changes and others outside the stores. The first had 32 core-seconds of steal, and the others under 3:

| Offered/s | Committed/s | p50 ms | p99 ms | Flush lag s | Cores: document nodes, mongod, postgres |
|--:|--:|--:|--:|--:|---|
| 40,000 | 39,968 | 21 | 53 | 0.5 | 5.9, 6.5, 1.3 |
| 60,000 | 62,683 | 29 | 1,589 | 4.1, falling to 0.5 | 6.6, 9.1, 1.9 |
| 80,000 | 73,689 | 184 | 4,817 | 5.3 | 6.9, 8.9, 2.2 |

At 60,000/s a backlog from the warm-up lasted 7 s into the window. The other 8 seconds had a p99 of 47 to 130 ms.
The loops' long iterations fell from 41 to 7 s at 40,000/s, but the highest rate did not rise: mongod stayed at 9 cores, or 120 µs for each check-in, with the flush lag at its limit. Why it used no more cores is unknown.
At that cost, 80,000/s needs 10 cores. A p99 of 25 ms needs most check-ins to skip both databases' reads, which a run this short does not allow.

## Overload

Offered 80,000/s, the cluster kept committing 74,000/s. A sudden loss of capacity is still bad. On four shared cores at 2,500/s, four busy loops on mongod's core left it 0.1 cores.
Commits fell to zero within 6 s, calls timed out, and the lag grew for all 40 s. Admission stops only after 3 s of lag, and by then the backlog is half a minute or more of the remaining capacity.
With 14 busy loops, the code before these changes did the same. [A later entry](database-overload.md) has the fix.

JFR's method tracing of a record class gave `NoSuchFieldError` and then crashed JDK 25.0.3, so the stages of a read were not timed.

## Not built

A new leader still reads each document at its first check-in. Followers could keep each record's state, but would have to learn of every foreign write, and the outline in `_twofold` would change the stored format.
In the runs above, most check-ins are the first of their document, so they already have that load.
