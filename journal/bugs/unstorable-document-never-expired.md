# A document that MongoDB rejects never expired

Found by a tester of unstorable documents.

**Symptom.** The document outlived its period, and no metric of expiry showed it.

**Cause.** A sweep lists the database's records, and skips those with unflushed changes. An unstorable document has such a change for good, and may have no record.

**Fix.** A page also has the unstorable documents of its range, with the version and the write time of their last durable change.

**Test.** `DeferredWritesTest.unstorableDocumentHasItsWriteTime`.

**Cost.** The log has no write time of an unflushed change, so the period starts again with each new leader of the shard.
