# A restore into MongoDB broke a unique index

`operator7-5`, found by a tester of the operator's tools.

**Symptom.** Two documents with one `$uuid`, which the built-in store does not index, were restored under a unique index.

**Cause.** MongoDB gives several spellings one value, and the restore checked each document alone.

**Fix.** `UniqueValueCheck` names such a pair before anything is restored.

**Tests.** `MongoRestrictionsTest.restoreChecksTheSpellingThatMongoDbStores`.

**Cost.** Two more reads of the backup, only if MongoDB respells a unique value.
