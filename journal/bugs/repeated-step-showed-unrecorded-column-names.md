# A repeated step showed column names that its transaction did not record

Entry: `recheck-schemas-4`. Found by the tester who rechecked the fixes of schema changes.

**Symptom.** A step was repeated after a rename, and the new name then passed to another column. A put of the row that it had read committed into that other column.

**Cause.** A repeated reply is decoded with the current names, but only a first run added them to `SeenSchemas`.

**Fix.** A repeat passes the same schema checks as a first run, and so may wait for a late catalog.

**Test.** `ColumnChangeIsolationTest.transactionEndsOnceANameFromARepeatedStepMeansAnotherColumn`.
