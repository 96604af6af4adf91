# An import accepts a used run id as a new one

Entry: `tools3-4`. Found by a tester of the operator's tools. Open, with no attempt at a fix.

**Symptom.** After `import E --run-id migration` and a client's commit, the same command with `--replace` overwrites that commit.

**Cause, by reading.** `ExportImport.checkCommits` tests only that a run id is given.

**Test.** `ImportLockTest.usedRunIdOverwritesNoCommit` is expected to fail.
