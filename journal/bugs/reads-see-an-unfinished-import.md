# Reads see half of a transaction during an export's import

Entry 36 of the [earlier issues](../earlier-issues.md). Reproduced by a developer on real processes.

**Symptom.** An import is killed after an export's table and before its collection. A one-shot read and a snapshot both answer COMMITTED, with the row of a source transaction and without its document.

**Cause.** The import's lock refused only writers and interactive steps.

**Fix.** While a run writes a store, `ImportFence` refuses one-shot reads of it, and `SnapshotService` refuses it in a snapshot whose catalog has that state. `CatalogFence` already ends a read that was bound earlier.
One catalog change unlocks all stores, so the export appears at once. The import's own checks read under a backup's lease, and the scan of `table set-bounds` under a reserved id; the first version of this fix refused that scan.

**Test.** `ImportVisibilityTest.stoppedImportIsUnreadableUntilItHasFinished`. The tests that read a row of an unfinished import now read it under that lease.

**Cost.** The stores of an export are unreadable from the end of its checks until its import finishes, is taken over or they are dropped. The Java client has a new method, `getSnapshot`.

**Remaining limit.** The change feed shows each batch as a transaction. The emptied copy that ends a lock makes the batches readable. A backup copies them, and [its export carries the lock](export-dropped-the-lock-of-an-unfinished-import.md).
Direct reads of PostgreSQL and MongoDB pass no lock, and a single file takes none: its batches are the transactions that the docs promise.
`ImportLockTest.feedShowsNoPartOfAnExportedTransaction` was expected to fail. No fix was attempted.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
