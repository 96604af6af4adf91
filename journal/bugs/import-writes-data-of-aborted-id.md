# An import wrote the data of an id that was ABORTED in the target

`core-2` and `tools-5`, found by a tester of the core and a tester of the operator's commands.

**Symptom.** The import exited with 0, and the retry under a derived id charged twice.

**Cause.** The import ignored conflicts in its reservation. It also created the tables before it validated the files and reserved the ids, so a redelivery could abort on an empty table.

**Fix.** The import validates against the catalog that it will create, looks up each commit, reserves the ids, and then creates the tables. A conflict in the lookup or the reservation stops it before any data is written.

**Test.** `ImportedOutcomeTest.exportWhoseCommitIsAbortedHereIsRefusedBeforeAnyChange` and `tablesAreNotCreatedBeforeTheIdsAreReserved`.

**Cost.** One lookup for each commit. A conflict that arises between the lookup and the reservation leaves the reserved ids UNKNOWN until the import is finished.
