# One transaction of expanding rows exhausted the heap

Entry: `recheck-memory-1`. Found by a tester of the memory limits.

**Symptom.** One request of 130 KB put 2,000 rows into a table with 100 KiB of defaults. It was within its limit of 80% of `buffer_budget`, and ended row nodes with 384 MiB.

**Cause.** Each after-image was charged once. All shards of a node then encoded their prepares at the same time, with four copies each, while the node also received the entries of all other leaders.

**Fix.** The shards of a node take turns, through [the window for large writes](updates-of-large-rows-exhausted-the-heap.md), which also paces what followers receive.
`TransientLog` no longer copies a large record before it writes it. The transaction commits.

**Option not taken.** Charging each written byte three times would make transactions TOO_LARGE that fit when their shards take turns.

**Test.** `LargeCommitTest.largeWritesWaitWhileAnotherShardFillsTheWindowAndSmallOnesDoNot`.

**Cost.** Such a transaction takes up to one round of replication for each of a node's shards, for its prepare and again for its commit.
