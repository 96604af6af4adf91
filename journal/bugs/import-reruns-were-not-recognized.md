# An import did not recognize what earlier runs had written

`recheck-imports-1`, `recheck-imports-2`, `recheck-imports-6` and the second part of `recheck-imports-4`, found by a tester of [the import's lock](import-overwrote-concurrent-commits.md).

**Symptoms.**

- `import E --replace` overwrote later commits when it ran again after a reload under another `--run-id`.
- Outcomes could be added to data that had been imported alone only with `--replace`, which overwrote later commits.
- After an upgrade, an earlier export that shared one file with an imported one skipped all checks. It locked the stores, failed at an existing key, and could never finish. With `--replace` it undid the later export.
- The emptied copy that ends a lock counted as a later export.

**Cause.** A store kept one opaque digest of its latest run, over data, outcomes and options together. One committed batch was taken as proof that an earlier release had begun this very run.

**Fix.** `RunDigest` keeps the three parts apart, and data without outcomes leaves the store's last outcomes and backup time in place. A run that replaces another records it as an aborted id (`SupersededRuns`).
A store that has all records of the export is locked, if outcomes remain to be added, but admits no batch. Its extra keys are still checked, since the new commits may have deleted them.
A run of an earlier release resumes only if the keys of its remaining batches pass the check. If no commit of a format 3 export is pending, a file without a committed batch gets the whole check, including that for a later export.

A list of runs in the catalog was rejected: it needs a limit, past which the loss returns.

**Tests.** `ImportLockTest`: `rerunAfterAnotherRunIdOverwritesNoCommit`, `outcomesAreAddedToTheirDataWithoutOverwritingACommit`, `earlierExportWithAnIdenticalFileIsRefusedAfterALegacyImport`,
`legacyImportResumesOnlyIfTheKeysOfItsRemainingBatchesAreAbsent`, `emptiedCopyDoesNotChangeWhichExportIsTheLatest`.
`ImportedOutcomeTest.rerunWithOtherOptionsIgnoresLegacyBatchesOfAnotherExport` now also imports the other export's outcomes, because without them its setup is an import of the data alone.

**Cost.** One permanent id for each store and replaced run. Earlier releases left only batch ids, which depend on the options. So the reload of an export that they imported under another non-empty `--run-id` is refused as an earlier export.
Its data alone can still be reloaded.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
