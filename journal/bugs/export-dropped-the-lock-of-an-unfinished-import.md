# An export dropped the lock of an unfinished import

Entry: `recheck4-imports-2`, a remainder of [entry 36](reads-see-an-unfinished-import.md). Found by a tester of that fix. Fixed.

**Symptom.** An import is killed between its table and its collection. Its cluster is backed up and exported, and the export is imported into a new cluster. A read there has a transaction's row without its document. If the first export had no `outcomes`, no command warned.

**Cause.** `outcomes/source.json` has the backup's catalog with its locks, but the import ignored them. Its only warning counted UNKNOWN ids.

**Fix.** The import leaves the stores locked that were being written in that catalog, as a restore does. Their state is that of an import that stopped before its last step, so the same commands end it. `backup`, `export` and `import` name the stores.

**Tests.** `ImportLockTest`: `exportOfAnUnfinishedImportShowsNoPartOfATransaction`, `laterExportEndsTheLockThatAnExportCarries` and `emptiedCopyEndsTheLockThatAnExportCarries`.

**Cost.** Such an import exits with 0 and leaves those stores locked. The original export ends the lock only if it lacks no commit of the cluster in between.

**Limit.** An export whose `outcomes` are removed has no lock, and neither has a backup of 0.3.0 or earlier.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
