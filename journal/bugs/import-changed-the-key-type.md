# An import into an existing collection turned ObjectId keys into strings

Entry: `transfer6-3`. Found by a tester of imports and restores.

**Symptom.** The target had the empty collection with string keys. The import succeeded, and every `_id` became a string.

**Cause.** `ExportDirectory.listCreations` compared only tables with their existing definitions.

**Fix.** It refuses a collection with another key type before anything is written. The warning for an export without outcomes says that its collections get string keys.

**Tests.** `ImportRefusalTest.collectionWithAnotherKeyTypeIsRefused`.

**Cost.** None.
