# An unset after an accepted delete created an empty document

`mongodb6-14`, found by a tester of MongoDB.

**Symptom.** Transactions read null, and snapshots `{}`.

**Cause.** `ChangeFlusher` trusted an outline that predated the delete, and inserted an absent result as an empty record.

**Fix.** An absent result inserts nothing. A shard also stays pending until it has flushed the collection, since reads use those outlines too.

**Tests.** `DeferredWritesTest.unsetAfterAnAcceptedDeleteCreatesNoDocument`.

**Cost.** A collection with unflushed commits resumes after their flush.
