# An import of 0.4.0 that locked only some of its stores could not resume

Row 4.11 of [the documented limits](../documented-limits.md). Found by a review of the manual.

**Symptom.** After the upgrade, the rerun was refused as the import of another export.

**Cause.** A rerun had to name exactly the locked stores. Release 0.4.0 kept a state for each store: a drop ended one lock, and a repeated import locked only the stores that it had not finished.

**Fix.** The rerun skips a store that the same export has finished, since clients may have changed it. It extends the lock to an absent store. Any other store may hold clients' data, so the error names it; after its drop the rerun succeeds.

**Tests.** `ImportPhaseTest.importThatLockedOnlySomeStoresOfItsExportResumes`, `resumedImportLocksNoStoreThatClientsMayHaveWritten`, and `ImportRerunTest.rerunSkipsAStoreThatAnEarlierRunHasFinished`. They build those states without data of 0.4.0.

**Cost.** None.
