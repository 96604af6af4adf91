# Unflushed PostgreSQL rows exhausted the heap

`limits5-1`, found by a tester of the memory limits.

**How it showed.** While a lock blocked the flushes, one client put 6 rows of 1 MiB in each transaction. A node with 16 row shards and 384 MiB ended with `OutOfMemoryError` after 21 commits.

**Cause.** The dirty set was limited to 8 MiB for each shard, whatever the heap. The last transaction of each shard could add 32 MiB, and a row of 1 MiB occupies two G1 regions.

**Fix.** `DirtyMemory` counts the heap of all dirty sets of a node, including recovered ones. From a quarter of `buffer_budget` on, a prepare gets `OVERLOADED`,
unless its shard stays within an equal share of that quarter. A restore waits likewise. No commit is refused, and a node below the limit accepts any legal transaction.
The rows are not charged to the budget of open transactions, as MongoDB's are, because blocked flushes would then refuse the node's reads too.

**Test.** `UnflushedRowLimitTest`.

**Cost.** At the smallest budget, blocked flushes stop a node's writes at 24 MiB instead of 8 MiB for each shard. A blocked table or server then also stops large writes to the node's other shards.
Without a lock, one client that sent 31 MiB every 50 ms after a reply had 4 of 9 transactions refused while the previous one was flushed.
`bench checkin --rate 2000` on PostgreSQL kept its rate in two alternating runs on a busy machine. A row node used 540 and 549 µs of CPU for each commit before, and 563 and 571 after. The highest rate was not measured.

**Left.** A new leader loads its shard's whole dirty set, so a node that takes over shards while flushes are blocked can exceed the limit by what their leaders held.
In one run with three row nodes and transactions of 31 MiB, the others survived the kill of one.
