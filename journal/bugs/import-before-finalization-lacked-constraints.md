# An import before finalization published the data without its constraints

Entry: `transfer6-16`. Found by a tester of transfers.

**Symptom.** In a cluster of version 5, the import published the rows, and then failed with "needs cluster version 6". A duplicate committed.

**Cause.** The version gate was met only at the addition of the index, after the publication.

**Fix.** The command checks the features of the export's catalog before it begins.

**Tests.** `ImportIndexesTest.constraintRefusesTheImportUntilTheUpgradeIsFinalized`.

**Cost.** An export with a constraint waits for `cluster finalize`, also at version 6.
