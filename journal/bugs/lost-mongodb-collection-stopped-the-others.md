# A lost MongoDB collection stops the others

Entry 23 of [the earlier issues](../earlier-issues.md). **Found by** a tester of an earlier release. **Open.**

**Symptom.** After another program drops or replaces one managed collection, all collections of its database answer RETRY.

**Cause.** The comparison of the collections' UUIDs throws, and every call of a shard begins with it.

**Tried.** In `9a549fa9` the comparison returned the lost collections, and a shard stopped only those.

**Why it failed.** A shard that serves raises its fence, and only that comparison tells a `mongodump` copy from its original. So one start on a copy
[made the original unusable](start-on-a-mongodump-copy-invalidated-the-original.md), which is worse, and the change was undone. It was also incomplete: a collection that
was replaced by a view still stopped the others (`recheck8-db-3`), and over 32 MiB of a lost collection's unflushed commits made all writes of their shard OVERLOADED (`recheck8-db-4`).
Both causes remain: by reading, the view must be dropped before `collection drop` helps, and `UnflushedChanges.isFull` counts the commits of any stopped collection.

**Not tried.** Identifying the database by the UUID of `twofold.metadata`, before any fence is raised. That changes a stored format, and databases of earlier releases have no such record.

**Test.** `MongoRestrictionsTest.foreignDropStopsNoOtherCollection` is expected to fail.
So is `DeferredWritesTest.unflushedCommitsOfAStoppedCollectionDoNotCongestTheStore`, which shows `recheck8-db-4` for a collection whose new index rejects its flushes.
