# A lost MongoDB collection stopped the others

Entry 23 of [the earlier issues](../earlier-issues.md). **Found by** a tester of an earlier release.

**Symptom.** After another program dropped or replaced one managed collection, all collections of its database answered RETRY.

**Cause.** The comparison of the collections' UUIDs threw, and every call of a shard begins with it.

**Fix.** `ManagedDatabase.Verification` lists the lost collections. `MongoShard` treats each like one whose creation is pending: it is reported as stopped, with the same
result that would show its documents as absent, and its unflushed commits stay in the log. Every read and flush still names the UUID, so a loss that is not yet known fails the call.
The list is renewed each second, since a renamed collection can return.

**Tests.** `MongoRestrictionsTest.foreignDropStopsNoOtherCollection`, and in `DeferredWritesTest` `lostCollectionStopsAlone` and `unflushedCommitIsAppliedOnceItsCollectionIsRenamedBack`.

**Cost.** While a collection is lost, each document node repeats the comparison once a second.

**Limits.** A call that meets the loss first restarts its shard's session, so open transactions there get RETRY once. A collection that 0.2.0 has managed may have held intents,
so while it is lost, scans for intents fail, and with them snapshots.
