# MongoDB snapshots were lost to the drop of another collection or of an old index

`reports-9`, found by a tester of earlier reports; `databases-6`, found by a tester of the databases.

**Symptom.** After `collection drop`, open snapshots got SNAPSHOT_LOST for every collection. After the index `twofold_intents` of a collection of 0.2.0 was dropped, snapshots failed to open under load.

**Cause.** Each read required every collection of the snapshot's catalog. The scan for intents named the index in a hint.

**Fix.** Only a read of the dropped collection fails. A scan that misses the index creates it again, and meanwhile uses the `_id` index.

**Tests.** `MongoRestrictionsTest.snapshotSurvivesTheDropOfAnotherCollection`, `MongoAvailabilityTest.intentsAreScannedAfterTheIndexOfAnEarlierReleaseIsDropped`.

**Cost.** A snapshot that opens during the index build waits for it, and fails if that outlasts `timeoutMS`.
