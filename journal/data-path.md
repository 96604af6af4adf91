# The check-in's data path

## Problem

Release 0.1.0 used 21 cores at 40,000 check-ins a second and 24 at 200,000. A stripped program with the same messages, replicas and syncs needs 4.4 and 6.
The profile was flat, so no single fix could help.

These virtual machines explain much of it. A dependent load costs 19 ns within 2 MB, 190 ns within 8 MB and 244 ns within 256 MB, so the shared third-level
cache is of no use. Independent loads cost 13 ns each. Whatever a transaction left in memory one hop earlier has to be fetched again, line by line.

## Threads

A node's loops are now logical. The thread that owns the sockets runs all of them while their load fits, and `LoopBalancer` moves them to further threads when
it does not. Fixed counts were rejected: one thread is right at 40,000/s and too few at 200,000/s.

A lone thread paces itself between 35% and 75% load, and the threads of a busy node between 15% and 45%. With 25% to 45% for both, 40,000/s had a median
of 9 to 14 ms; with the present values it has 7.4 to 8.3 ms. Other changes landed between those measurements.

## Representation

| Change | What it removes |
|---|---|
| `TransientLog`: one stored value for the prepare or commit records of a Raft entry | 8 of a check-in's 16 mutations, on three replicas each |
| Commits are numbered for each participant and acknowledged in ranges, 20 ms late | A `Round` for each commit, and most acknowledgements |
| `Work` is one array, copied into messages undecoded | The lists of parts and commands |
| A table's intention lock is taken only while a scan locks that table | One of the two locks of each row write |
| A row shard finds an attempt by its lock token, and indexes ids only on demand | Four hash operations for each row write, unless an abort or a resend forces the index |
| `Preloading`: groups of 64 messages are read before they are handled | Serial cache misses |

A first design kept a batch's record until all of its members had ended. One in-doubt attempt then keeps the records that hold its neighbours' removals, and so
all later ones. So a record that outlives 256 segments is rewritten alone, in the format of release 0.1.0, which also spares a migration.

## Results

Three alternating runs of 12 s on a machine that ran nothing else. The first two rounds had a busy host. `a92436b` has the threads and all of the above but
the lookup by token.

| Commit | 40,000/s: cores | p99, ms | 200,000/s offered: committed | CPU µs for each |
|---|---|---|---|---|
| `e3ca02d`, before | 18.3, 17.9, 21.2 | 89, 26, 48 | 144,705; 181,391; 200,072 | 159, 134, 119 |
| `a92436b` | 10.5, 10.4, 9.9 | 31, 23, 19 | 155,049; 200,385; 200,065 | 147, 117, 118 |

The threads halve the cost at 40,000/s. **At 200,000/s on a quiet host nothing was gained**, which was not expected. The changes of representation were not
measured one by one: on the development machine the cost of the same code varied by 30% between runs.

## Wrong guesses

| Guess | Measurement |
|---|---|
| Allocating 26 KB for each check-in through a large young generation is the hidden cost. | Allocation takes 4 to 6 ns for each cache line, or 2 µs for each check-in. Longer prefetch distances change nothing. |
| The nodes still run profiled first-tier code. | After 45 s, under 5% of the Java samples are outside the optimizing compiler's code. |
| Collector pauses set the tail, so ZGC will cut it. | At the code of `40f1765` or shortly before, three alternating runs: at 40,000/s p99 is 19, 16 and 19 ms with G1, and 19, 17 and 19 with ZGC. At 200,000/s it is 330, 52 and 38 ms against 87, 59 and 62, and ZGC takes 0.4 to 1.5 more cores. G1 stays. |

Single runs with one node for each role, on a loaded machine, suggest two things to measure properly. A batch interval of 3 ms in place of 1 cut the loops'
cost by a fifth. The parallel collector, whose write barrier is cheaper, cut it by a sixth.

## What remains

A profile near saturation on a loaded machine, in µs for each check-in: row loops 24, document loops 22, coordinator loops 22, gRPC threads 14, generator 12,
peer sockets 13, log writers 8, checkpoints 7, document reads from disk 5. No method has more than 3 µs. A row write still passes through about ten objects that
live across a hop. The next step is state in primitive arrays in arrival order, which the processor prefetches by itself, for attempts, locks and escrow alike.
Binding from the wire's bytes without a request tree is not built either.

## Wide readers in a burst of writes

20,000 writes to 50 rows and 50 documents drained in 1.0 s, but in 7.8 s beside 100 reads of all those keys. An old reader holds the rows and waits for a document,
whose every next holder waits for a row. Aborting the youngest of each cycle then takes one search for each writer in the queue.

| Option | Simulated burst of 12,000 writes (159 ms without reads) |
|---|---|
| The youngest is the victim | Writes are refused |
| Queues in the order of the transactions' ages | Writes are refused |
| Transactions on more than 8 shards count as 1 s younger | 187 ms, but under light contention too they would lose every deadlock for a second |
| **A holder counts as 4 ms younger for each waiter, up to 1 s** | 516 ms |

Making wide transactions older was the first idea, and was worse than doing nothing. On three real nodes, three bursts in a row now drain in 4.2, 1.7 and 0.5 s
beside the reads, and in 1.6, 0.4 and 0.4 s alone. The first includes compilation.
