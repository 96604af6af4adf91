# Concurrent attachments of collections exhausted the heap

`mongodb6-12`, found by a tester of MongoDB.

**Symptom.** 48 parallel attachments ended a node of 512 MiB with `OutOfMemoryError`.

**Cause.** Each check read batches of 16 MiB on a thread of its own, outside every pool.

**Fix.** A node checks one collection at a time. Colliding names of unique indexes, a lead of the same tester, are numbered until they are free.

**Tests.** `DetachmentTest.attachmentsReadOneCollectionAtATime` and `uniqueIndexesWhoseNamesCollideGetDistinctNames`.

**Cost.** An attachment waits for the earlier ones on its node.
