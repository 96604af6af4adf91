# A second export of the same commits made a used run id new

Entry: `tools4-3`. Found by a tester of the operator's tools.

**Symptom.** A script ran `backup`, `export` and `import --replace --run-id migration` twice, with an idle source. The second run overwrote what the target's clients had committed.

**Cause.** Runs were compared by their whole digest, which includes the backup's id. The [comparison with a store's latest run](earlier-export-undoes-an-import-of-files.md) ended the reported case, but not the one in which another run lay in between.

**Fix.** `SupersededRuns` also records the options of each replaced run, so an id is used whatever the export was.

**Test.** `ImportLockTest.usedRunIdIsNotNewForASecondExportOfTheSameCommits`.

**Cost.** One more permanent aborted id for each store and distinct options.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
