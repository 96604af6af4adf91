# The rerun of a finished import overwrites a later commit if another export was merged

`recheck2-imports-1`, found by a tester of imports and backups.

**Symptom.** Import export E (a table and a collection) with `--replace --keep-extra-keys`, merge another cluster's older export that has only the table, commit to both stores, and rerun the first command. It exits with 0 and overwrites the commit's row, but keeps its document. This is a regression: 0.3.0 skips everything.
If the merged export is the emptied copy that ends a lock, the rerun overwrites the whole commit.

**Cause.** `ExportImport.hasAllRecords` decides for each store, and consults `SupersededRuns` only if the store's latest run has the same export. It ignores the marker of E's run.

**Fix.** A run begins at most once in a store. The marker of a replaced run names its data, options and outcomes, and whether it had finished, and every import looks it up.
A finished run writes nothing, and an abandoned one is refused. A run that skips a store commits ids only if the store's latest run had the same data.

**Tests.** `ImportLockTest.rerunAfterAnUnrelatedExportOverwritesNoCommit`. `emptiedCopyDoesNotChangeWhichExportIsTheLatest` expected the overwrite; it now expects it only under a new `--run-id`.

**Cost.** A run that was taken over needs `--replace` and a new `--run-id`. So does adding outcomes after another export was merged.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
