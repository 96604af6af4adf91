# An export was skipped because 0.3.0 had once imported equal files

`imports3-2`, found by a reader of the import's checks.

**Symptom.** 0.3.0 imports E1 and E2 without outcomes. A refund returns the source to the data of E1. The import of E3 then writes nothing, and the refund is COMMITTED without its write.

**Cause.** Committed batch ids counted as proof that the records were still in place.

**Fix.** A run that writes or commits ids skips such batches only if no batch of another import has committed since the first of them. If it has keys left to overwrite, no client may have committed since either. Otherwise it asks for a new `--run-id`.

**Test.** `ImportLockTest.legacyBatchesThatAnotherImportOverwroteDoNotCountAsWritten`.

**Cost.** A batch id does not name its store, so a later import into any store causes the refusal. The order comes from the outcomes' commit times, the only order that earlier releases left; it assumes that the coordinators' clocks differed by less than the time between two imports.
Resuming such a run with `--replace` now checks for extra keys.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
