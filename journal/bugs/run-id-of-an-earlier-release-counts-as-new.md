# A run id that 0.3.0 used counted as new

Entry: `tools4-2`. Found by a tester of the operator's tools.

**Symptom.** 0.3.0 ran `import E --run-id migration`, and a client committed after the upgrade. `import --replace --run-id migration` then overwrote that commit,
with E or with another export that had no new commit.

**Cause.** A run of 0.3.0 left only its batch ids, each a hash of the file, `--replace` and the run id. They were looked up for the present files and options alone.

**Fix.** `ExportImport.hasUsedRunId` looks them up for both values of `--replace`. The run id of any other batch of an earlier release cannot be recovered, so while the cluster has one, a
run id counts as new only with `--run-id-unused`. Batches of the same files without a run id are exempt, which keeps the reload that 0.3.0 documents.
A single file's batch ids have the same form, so its import now stores the aborted id `import/DIGEST/0#0`, which exempts them.

**Tests.** `ImportLockTest.runIdOfALegacyImportIsNotNew` and `runIdOfALegacyImportOfOtherFilesIsNotNew`.

**Rejected.** The imported catalogs as the sign of an earlier release's import: an export without outcomes leaves none.

**Cost.** A reload with `--run-id` reads its files up to four more times, and looks up two ids for each batch. A single file's import stores one more id.
A deliberate reload needs `--run-id-unused` if an earlier release imported other files, or used a run id, in any table or collection.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
