# A backup failed on a delay that would pass

A known issue of 0.6.0, found by testers of PostgreSQL and of backups. **Partly open.**

**Symptom.** A backup failed if a table's DDL had been pending for 2 s, if a page took two minutes, or if its MongoDB snapshot was 300 s old.

| Cause | Fix | What remains |
|---|---|---|
| A snapshot lacks a table whose DDL is pending, and the first failure ended the command. | It releases the snapshot, which would delay that DDL, and starts again. The delays last two minutes together. | A change that stays pending for longer. The table then serves no client either. |
| A page's two minutes included the wait for the backup's other pages. | Such a page is OVERLOADED, so the command repeats it once, alone. It joins the read that still runs. | A page that fails twice. Each further try would get [its own copy of the page](slow-backup-pages-exhaust-a-small-heap.md). |
| The documents were copied last, so the outcomes and rows used their time up. | They are copied first. | Documents that alone take longer. Only a MongoDB transaction keeps older history, and that ends after 60 s by default. Keeping the former version of each flushed document was not tried. |

A failed write of the manifest also left the data files, so the same command was then refused. It now deletes them.

**Tests.** `AttachedImportTest.backupWaitsForAPendingChange`, `BackupSimulationTest.backupReadsEachSlowPageOnce` with 130 s, `BackupTest.documentsAreCopiedFirstSinceMongoDbKeepsASnapshotOnlyBriefly` and `failedManifestWriteLeavesNoFileAndNoView`.
`BackupSimulationTest.backupWaitsForAPageOfOverFourMinutes` and `MongoBackupTimeoutTest.backupOutlastsTheSnapshotHistory` are expected to fail.

**Cost.** A backup fails later on a lasting fault, and holds its PostgreSQL transactions until the documents are copied.
