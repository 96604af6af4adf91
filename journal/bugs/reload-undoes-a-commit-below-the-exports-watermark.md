# A reload undoes a commit below the export's watermark

Entry: `imports5-1`. Found by a reader of the import's checks, and shown in an embedded cluster.

**Symptom.** The target keeps outcomes for longer than the source. It has a commit, of a client or from another cluster's export, with an id whose time has expired in the source.
The source's export then overwrote that commit with `--replace` alone.

**Cause.** `CommitCheck` assumed that the export may have had every id below its watermark.

**Fix.** A reload of used stores [compares records](earlier-export-undoes-an-import-of-files.md), whatever has expired. An imported outcome does not name its cluster, so the command
cannot know whether one below the watermark is the export's own. It refuses until `--keep-extra-keys` declares that, unless the id has expired in the target too.

**Tests.** In `ImportLockTest`: `reloadDoesNotUndoACommitBelowTheWatermarkOfTheExport`, `exportDoesNotUndoAnotherClustersImportedCommitBelowItsWatermark`,
`laterExportWhoseOwnCommitHasExpiredIsImportedAndReloadedWithKeepExtraKeys` and `laterExportMayLackACommitThatHasExpiredInBothClusters`.

**Cost.** A target with a longer `outcome_retention` needs `--keep-extra-keys` for a later export of the same cluster too, once an id of an earlier export has expired there.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
