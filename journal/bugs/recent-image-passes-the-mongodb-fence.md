# Nodes on an image that lacked up to four MongoDB flushes did not stop

`connectors-1`, found by a tester of connectors.

**Symptom.** All nodes started from a disk image that was taken just before a check-in. A read showed its document write without its row write, and a resend appended twice.

**Cause.** A shard's log reserves four fences in advance. A flush used one of them for changes that were logged after the reservation, so a log without those changes accepted the database's fence.

**Fix.** A batch with writes skips the reserved fences and logs a new range before it starts. Every log that accepts its fence therefore has its changes.
Batches that only confirm reads still use reserved fences. No format changes.

**Test.** `MongoStoreContract.logThatLacksOnlyTheLastFlushedChangeDoesNotServeItsDatabase`, for a put and a delete.

**Cost.** Each batch with writes waits for one more commit of the shard's log, as do the database reads that are queued behind it. That was not measured.
