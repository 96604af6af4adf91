# One start on a `mongodump` copy invalidated the original database

`recheck8-db-1`. **Found by** a tester of `9a549fa9`, which caused it. No release has it.

**Symptom.** A cluster was started on a `mongodump` copy of its database, and then on the intact original. Every document shard refused the original permanently
with "it has lost acknowledged writes", and no backup could be taken.

**Cause.** With [the fix of entry 23](lost-mongodb-collection-stopped-the-others.md), collections with other UUIDs no longer stopped a shard. It raised its fence in the copy,
and logged that as its minimum. The copy then had the fences, and the original had the UUIDs.

**Fix.** That fix is undone: a lost collection stops the shards of its database before they raise a fence.

**Test.** `DeferredWritesTest.leaderRaisesNoFenceInADatabaseWhoseCollectionHasAnotherUuid`.

**Cost.** Entry 23 is open again.
