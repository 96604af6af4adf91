# A large foreign transaction kept an acceptance in MongoDB

**Found** as a lead by reading, and reproduced by a developer.

**Symptom.** While a collection was stopped, one transaction of another program inserted 10,001 documents and then deleted one that Twofold had written. An acceptance
immediately afterwards resumed the collection, although `status` had never named the deleted document.

**Cause.** `ForeignWriteDetector` ended a batch after 10,000 events, inside the transaction. The inserts counted as [a repair](immediate-acceptance-of-a-mongodb-repair-is-reset.md),
which gave the finding the transaction's cluster time. The next batch had the same time, so its delete counted as recorded.

**Fix.** A batch ends only between two cluster times.

**Test.** `DeferredWritesTest.acceptanceCoversATransactionOfManyInsertsOnlyIfItDeletesNothing`.

**Cost.** One poll reads a whole foreign transaction. Its memory stays bounded by `WrittenIds.MAX_COUNT`.
