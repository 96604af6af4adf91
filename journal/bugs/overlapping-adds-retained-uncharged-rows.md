# Overlapping adds retained rows outside `buffer_budget`

`connectors7-2`. **Found by** a tester of connectors. Release 0.3.0 has it too.

**Symptom.** For each of 400 rows of 1 MiB, two transactions added and the first committed. A row node with a heap of 384 MiB ended with `OutOfMemoryError`, without one OVERLOADED.
One-shot adds of 100 or more clients could do the same, in both stores. With PostgreSQL the node then needed a larger heap to start.

**Cause.** A row was charged only to the attempt that loaded it, but stays in memory while any add is pending. A one-shot load builds such chains by itself: once the budget is full,
only adds to rows that are in memory succeed. With PostgreSQL, `PinnedRows` held a second copy after each commit,
and a prepare bypassed the window for large writes although it logs its rows. A heap dump had 146 locked rows and 99 such copies. Each shard's executor and applier also kept their last row.

A new leader gave inherited adds a size of 0. So all their commits bypassed the window at once, and each made that second copy.

**Fix.**

- `LockedRowMemory` moves a row's charge to its lock when the loading or writing attempt ends.
- The row of a rejected command is charged. Unloading a row credits only the attempt that loaded it.
- Inherited prepares commit through the window. Their rows are charged up to 75% of the budget, so that they refuse only large requests.
- `PinnedRows` keeps values only for recovery, and reads them in pages. The lock and the dirty set share one array. A prepare counts its pinned rows toward the window.
- An executor or applier that has handled a large row is discarded.

**What failed.** The first fix charged every add for its row. That refused adds to one hot row, which need no further memory: past about 48 for a row of 1 MiB.

**Tests.** `LockedRowMemoryTest`, `PinnedRowsTest` and `AddedRowMemoryTest`. The array that a commit shares, and the discarded executor and applier, have no test of their own.
On real processes the first case gives 94 ACTIVE and 706 OVERLOADED in both stores. A PostgreSQL directory that the one-shot load had left ran out of memory in 3 of 3 starts before the fix.
It now starts at the same heap, and its sum equals the 2,684 confirmed adds.

**Cost.** Overlapping adds to many large rows get OVERLOADED. So can a command that would have been rejected, while the budget is full.
A leader still loads all its dirty and prepared rows, so a node that inherits more of them than its heap holds needs a larger heap.
