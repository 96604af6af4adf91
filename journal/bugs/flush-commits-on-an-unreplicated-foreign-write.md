# A flush committed on top of a foreign write while secondaries lagged

`mongodb-1`, found by a tester of MongoDB.

**Symptom.** While the secondaries were paused for 0.4 s, another program changed a document and a check-in appended to it. The append left the shard's log, and the
documented repair, which puts the document back, erased it. The check-in's row stayed.

**Cause.** A flush checks the change stream up to its transaction's operation time. With the read concern `majority`, that is the majority commit point, although the
transaction reads the latest data.

**Fix.** The transaction has the read concern `snapshot`, whose operation time covers what it has read.

**Test.** `MongoStoreTest.flushChecksTheStreamUpToAWriteThatIsNotMajorityCommitted` holds the majority snapshot back with a fail point.

**Cost.** A flush waits for earlier writes to reach a majority before it commits. That was measured only [with other fixes](mongodb-reads-exhaust-the-heap.md).
