# Overlapping adds retained rows outside `buffer_budget`

`connectors7-2`. **Found by** a tester of connectors. Release 0.3.0 has it too.

**Symptom.** For each of 400 rows of 1 MiB, two transactions added and the first committed. A row node with a heap of 384 MiB ended with `OutOfMemoryError`, without one OVERLOADED.
With PostgreSQL, 100 or more clients with one-shot adds could do the same, and the node then needed a larger heap to start.

**Cause.** A row was charged only to the attempt that loaded it, but stays in memory while any add is pending. With PostgreSQL, `PinnedRows` held a second copy after each commit,
and a prepare bypassed the window for large writes although it logs its rows. A heap dump had 146 locked rows and 99 such copies.

**Fix.** An attempt reserves at least the size of the rows that it writes or adds to. `PinnedRows` keeps values only for recovery. A prepare counts its pinned rows toward the window.

**Test.** `AddedRowMemoryTest`, for the charge in both stores. The other two changes have no test of their own.

**Cost.** Each pending add counts its row, even if they share one. So about 48 adds to a row of 1 MiB can be open at once with the smallest budget, and further ones get OVERLOADED.
