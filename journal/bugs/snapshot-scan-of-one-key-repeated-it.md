# A snapshot scan of one key returned it once for each shard

`mongodb6-3`, found by a tester of MongoDB.

**Symptom.** A scan from `b` to `b\u0000` returned `b` four times, and three times after its deletion.

**Cause.** `DatabaseView` took that range for a get, and skipped the listing that filters by shard and key type.

**Fix.** Only a query for one record takes the shortcut. A scan always asks for at least two.

**Tests.** `MongoAttachmentTest.snapshotScanOfOneKeyReturnsItOnce`.

**Cost.** None.
