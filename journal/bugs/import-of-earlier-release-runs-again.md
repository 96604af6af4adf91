# An import that an earlier release had run was applied again

`recheck-core-3`, found by a tester of recent fixes.

**Symptom.** After an upgrade from 0.3.0, the same `import --replace` reset a balance of 150 to 100.

**Cause.** The fix of `leads-9` added the export's digest to all batch ids, so the batches of earlier releases counted as not done.

**Fix.** An export that an earlier release can read keeps the old batch ids if one of them has committed and none of the export's commits is UNDECIDED. Those releases stored all outcomes first, so an UNDECIDED commit shows that the batch came from another export. An aborted marker id records the choice of the new ids, since the reservation erases that evidence. Choosing by the format alone would have kept `leads-9` for old exports.

**Test.** `ImportedOutcomeTest.importOfAnEarlierReleaseResumesOnlyForTheSameExport`.

**Cost.** One more stored outcome for each import. An export without outcomes still skips, with a notice, a file that an earlier release imported from another export.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
