# An import met the limits of external stores only while it wrote

`reports-10`, found by a tester who rechecked earlier reports, and the remainder of `databases-5`, found by a tester of the databases.

**Symptoms.** An import wrote 1,000 lines, and then stopped for good at a timestamp with nanoseconds for PostgreSQL, or at a name with U+0000 for MongoDB.
An export of 0.2.0 with a `$date` that has microseconds could not be imported, and a program could not write such a document back after the upgrade.

**Causes.** The first pass checked only the schema. And the vote refused every such date, although 0.2.0 and a restore store it as an object. The escaped spelling that exempts a stored object
is in no earlier export, and does not survive a program's JSON parser.

**Fix.** `ExternalLimits` applies the stores' own checks in the first pass; the status now says whether the rows are in PostgreSQL. It gives an export's invalid dates the spelling of an object.
`BsonMapping.validateEdit` accepts an invalid date that the document has already.

**Tests.** `refusedImportWritesNothing` and `dateWithMicrosecondsInAnEarlierExportIsImportedAndCanBeWrittenBack` in `MongoRestrictionsTest`, and
`PostgresCommandsTest.importOfAValueThatPostgresRejectsWritesNothing`, which caught a first version that looked for a setting that the status lacked.

**Cost.** With MongoDB the command converts each document to BSON several times. The limits of a collection's indexes are still found only by the write.
