# A restore into MongoDB stored a document of 101 levels

`operator7-6`, found by a tester of the operator's tools.

**Symptom.** A `$uuid` at level 100 became a `$binary` of two levels, and that cluster's export could not be imported.

**Cause.** The restore checked only the given text.

**Fix.** `MongoStore.checkDocument` also checks the limits of a changed spelling.

**Tests.** `MongoRestrictionsTest.restoreChecksTheSpellingThatMongoDbStores`.

**Cost.** One more conversion of each document that is not plain JSON.
