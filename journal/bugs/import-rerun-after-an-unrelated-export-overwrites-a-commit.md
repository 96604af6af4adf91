# The rerun of a finished import overwrites a later commit if another export was merged

`recheck2-imports-1`, found by a tester of imports and backups. **Open.**

**Symptom.** Import export E (a table and a collection) with `--replace --keep-extra-keys`, merge another cluster's older export that has only the table, commit to both stores, and rerun the first command. It exits with 0 and overwrites the commit's row, but keeps its document. This is a regression: 0.3.0 skips everything.
If the merged export is the emptied copy that ends a lock, the rerun overwrites the whole commit.

**Cause.** `ExportImport.hasAllRecords` decides for each store, and consults `SupersededRuns` only if the store's latest run has the same export. It ignores the marker of E's run.

**Suggested fix.** Store the digest of the outcomes and whether the run finished in the marker, and skip every finished run; a reload then needs a new `--run-id`, as in 0.3.0. At least refuse a `--replace` run that would skip one store and overwrite keys of another.

**Test.** `ImportLockTest.rerunAfterAnUnrelatedExportOverwritesNoCommit`, expected to fail. `emptiedCopyDoesNotChangeWhichExportIsTheLatest` expects the overwrite after an emptied copy, so the fix must change it.
