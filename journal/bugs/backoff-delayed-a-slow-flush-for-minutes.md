# A backoff delayed a slow flush for minutes

`reports-4` again, found by a rerun of its script. No release had it: it came with [the fix for flushes that always time out](flush-that-timed-out-stopped-its-shard.md).

**Symptom.** The replacement of a document with 1,200,000 index keys had not reached MongoDB after 90 s.

**Cause.** Its write needs more than the 10 s of the second attempt, which a backoff of 100 s followed. That fix was tested only with a document that never fits.
The simulator showed a second cause: the first timeout of a single document stopped its collection, so a node that led no other shard handed over 3 s into the second attempt, and the successor began with the first timeout.

**Fix.** The backoff begins after the third attempt, which gets 60 s, the server's default lifetime of a transaction. A single document is held from its first timeout on, so its collection serves and its leader stays.
A delete that has timed out is repeated alone too.

**Tests.** `DatabaseOverloadTest.documentThatNeedsALongerTimeoutIsFlushedByItsThirdAttempt`, and `FlushTimeoutsTest`. `reports-4` passes again.

**Cost.** A document that can never be flushed delays its shard's other flushes by up to 75 s before the first backoff, in place of 15 s. Commits continue meanwhile, up to 8,000 unflushed changes on that shard.
