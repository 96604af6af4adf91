# Reads from MongoDB ran the document nodes out of heap

`mongodb-3` and `mongodb-2`, found by a tester of MongoDB.

**Symptom.** With 2,400 documents of 260 KB, each with an unflushed append, the document nodes ended in `OutOfMemoryError` after every start. One snapshot scan of four
such documents did the same.

**Cause.** Every shard of a node decoded a reply of 16 MiB into a tree of about ten times that size, at the same time, and kept it while it fetched half of the keys
again. A scan listed and fetched a page of keys without its upper bound.

**Fix.** Replies stay encoded, and a read decodes one document at a time, up to 4 MiB. `ReadLimiter` bounds a node's replies and the bytes that it decodes at once, and sizes
a shard's next read by its last. A scan passes its upper bound. Two queues behind the reads had the same fault: a queued replacement now stays encoded,
and reads pause while bodies wait for the worker.

**Tests.** `readDecodesOnlyThePrefixOfItsKeysThatFitsTheByteLimit` and `scanListsNoKeyPastItsUpperBound` in `MongoStoreTest`;
`DeferredWritesTest.readsPauseWhileLargeBodiesWaitForTheWorker`.

In one run on four cores, the same cluster then served 34 s after its start, and had flushed all 2,400 appends after 36 s.

**Cost.** With a heap of 2 GiB, eight shards of a database read at once. Three alternating runs of `bench checkin` at 500/s for 10 s compared 0.3.0 with this and the other fixes of that day.
The cluster and three MongoDB members shared four cores. The mean document vote took 309, 148 and 217 ms before, and 229, 358 and 307 ms after. The ranges overlap, so
a slowdown is possible but not established.
