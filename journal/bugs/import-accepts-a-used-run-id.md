# An import accepted a used run id as a new one

Entry: `tools3-4`. Found by a tester of the operator's tools.

**Symptom.** After `import E --run-id migration` and a client's commit, the same command with `--replace` overwrote that commit.

**Cause.** `ExportImport.checkCommits` tested only that a run id was given.

**Fix.** An id with which the export has already run in one of its stores does not permit overwriting clients' commits.

**Test.** `ImportLockTest.usedRunIdOverwritesNoCommit`.

**Cost.** An overwriting import with `--run-id` computes the export's digest once more.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
