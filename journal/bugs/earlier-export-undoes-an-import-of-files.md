# An earlier export undoes an import of files

Entry: `tools3-3`. Found by a tester of the operator's tools.

**Symptom.** With `--replace`, an export overwrites a later one that differs only by the import of a file. It also overwrites a file that its own cluster has imported since.

**Cause.** A reload was admitted unless an id showed that it was older. Exports omit the ids of an import's batches, and ids expire, so the lack of such an id proves nothing.

**Fix.** An export without a new commit may not change a store that has one of its keys, or that an export was imported into. `EqualRecordCheck` compares the records under the lock, which needs no history.
A new `--run-id` overrides that; the id of a store's latest import is not new. For these stores the comparison replaces that with the commits of clients, so a reload of equal records no longer fails at an unrelated commit.

Exporting the batches' ids was rejected: exports of earlier releases lack them, and renamed ids would count as unseen commits in the export's own cluster.

**Tests.** `ImportLockTest`: `earlierExportDoesNotUndoAFileImportOfALaterOne`, `earlierExportDoesNotUndoAFileImportOfItsOwnCluster`, `earlierExportDoesNotUndoAFileImportOfALegacyImport`, `runIdOfTheLatestImportIsNotNew`, `reloadOfEqualRecordsNeedsNoRunId`.
`earlierExportDoesNotUndoTheCommitsOfItsOwnCluster` now expects the key in the error, and no longer the id.

**Cost.** A later export that differs only by imported files cannot be told from an earlier one, so it needs a new `--run-id` too. A reload reads the records of its stores, and keeps a hash of each record of one.
Data without `outcomes` still overwrites with `--replace`, as a file does.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
