# A run id that 0.3.0 used counted as new

Entry: `tools4-2`. Found by a tester of the operator's tools.

**Symptom.** 0.3.0 ran `import E --run-id migration`, and a client committed after the upgrade. `import E --replace --run-id migration` then overwrote that commit.

**Cause.** A run of 0.3.0 left only its batch ids, which derive from `--replace`. They were looked up for the present value of that option alone.

**Fix.** `ExportImport.hasUsedRunId` looks them up for both values.

**Test.** `ImportLockTest.runIdOfALegacyImportIsNotNew`.

**Cost.** A reload with `--run-id` reads its files twice more, and looks up two ids for each batch.

**Remaining limit.** A batch id is a hash of the file and the options, so a run id of 0.3.0 cannot be recognized if every file has changed. `runIdOfALegacyImportOfOtherFilesIsNotNew` is expected to fail.
