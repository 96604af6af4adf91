# A reload undoes a commit below the export's watermark

Entry: `imports5-1`. Found by a reader of the import's checks, and shown in an embedded cluster.

**Symptom.** The target keeps outcomes for longer than the source. A client commits in the target with an id whose time has expired in the source. An export without a new commit then overwrites that commit with `--replace`.

**Cause.** `CommitCheck` assumed that the export may have had every id below its watermark, also those of the target's own clients.

**Fix.** The watermark excuses only imported ids. A reload of used stores [compares records](earlier-export-undoes-an-import-of-files.md), whatever has expired.

**Test.** `ImportLockTest.reloadDoesNotUndoACommitBelowTheWatermarkOfTheExport`.

**Cost.** None measured. An outcome does not name its cluster, so an imported id below the watermark still counts as the export's own: an export with a new commit overwrites its keys with `--replace` alone.
`ImportLockTest.exportDoesNotUndoAnotherClustersImportedCommitBelowItsWatermark` shows that, and is expected to fail.
