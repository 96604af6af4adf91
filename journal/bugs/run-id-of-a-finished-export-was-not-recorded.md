# The run id of an export whose batches were all written was not recorded

Entry: `recheck8-core-2`, a remainder of `tools4-2`. Found by a tester of the import's fixes.

**Symptom.** An operator imported the files of an export of 0.3.0 alone and then the export, all with `--replace --run-id recovery`. After a client's commit, an earlier export with the same run id was accepted and overwrote that commit.

**Cause.** The export found all its batches under the single files' ids, so it took no lock and left no record of its options.

**Fix.** Such a run records its options in `SupersededRuns`, where `hasNewRunId` looks for them.

**Test.** `ImportLockTest.runIdOfAnExportWhoseFilesWereImportedAloneIsNotNew`.

**Cost.** One aborted id for each store of such a run, if it has a run id.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
