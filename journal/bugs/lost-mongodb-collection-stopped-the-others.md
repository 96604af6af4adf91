# A lost MongoDB collection stopped the others

Entry 23 of [the earlier issues](../earlier-issues.md). **Found by** a tester of an earlier release.

**Symptom.** After another program dropped or replaced one managed collection, all collections of its database answered RETRY.

**Cause.** The comparison of the collections' UUIDs threw, and every call of a shard begins with it.

**Tried.** In `9a549fa9` a shard stopped only the lost collections. But a shard that serves raises its fence, and only that comparison tells a `mongodump` copy from its original. So one start on a copy
[made the original unusable](start-on-a-mongodump-copy-invalidated-the-original.md), and the change was undone. A collection that
was replaced by a view also still stopped the others (`recheck8-db-3`), and a lost collection's unflushed commits made all writes of their shard OVERLOADED (`recheck8-db-4`).

**Fix.** A copy has new UUIDs for all collections. So one intact collection proves the original, and the lost ones then stop alone. With none intact, no fence is raised, as before.
A view counts as a loss, and `collection drop` leaves it alone. The commits of a stopped collection no longer count toward the shard's limits.

**Tests.** `MongoRestrictionsTest.foreignDropStopsNoOtherCollection` and `DeferredWritesTest.unflushedCommitsOfAStoppedCollectionDoNotCongestTheStore`, which were expected to fail, and `DeferredWritesTest.lostCollectionStopsNoOtherAndCanBeDropped`.

**Cost.** Calls that run during the drop fail once, so the other collections can get RETRY for about a second.
