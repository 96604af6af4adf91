# A rerun with `--replace` skipped a file that 0.3.0 had imported from another export

`recheck-tools-2`, found by a tester of recent fixes.

**Symptom.** An import stopped with "Use --replace". The rerun exited with 0 and left half of a COMMITTED transaction.

**Cause.** The first run reserved the ids, which erased the [evidence that no earlier release had imported the export](import-of-earlier-release-runs-again.md). Its marker depended on the options, so the rerun missed it and used the old batch ids.

**Fix.** A run that sees an UNDECIDED commit also stores a marker of the export's digest alone, which rules out the old batch ids.

**Test.** `ImportedOutcomeTest.rerunWithOtherOptionsIgnoresLegacyBatchesOfAnotherExport`.

**Cost.** One more stored outcome for each export of an earlier release.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
