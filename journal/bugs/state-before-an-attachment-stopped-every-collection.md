# A MongoDB state from before an attachment stopped every collection

The remainder of [`transfer6-12`](older-mongodb-lost-acknowledged-documents.md), from the known issues.

**Symptom.** After MongoDB returned to a state from before an attachment or a foreign write, its shards stopped although they had every lost commit. A restore of a backup then lost the later commits to all stores.

**Cause.** Such a state may lack documents that no shard has written, and a shard stored only one lowest fence for all collections.

**State.** Open. The shards stop, and need the newer state or a backup.

**What failed.** A replay that stopped only the affected collection, until an operator accepted its contents, was undone. A tester found that [an older TTL index deleted replayed commits](older-state-brought-back-a-ttl-index.md),
and saw a retained append create a fragment of a document that the older state lacked. A retained edit does not identify the body that it was applied to, so the replay cannot detect that. Such a replay also lacked the owner's indexes.

**Tests.** In `DeferredWritesTest`: `stateFromBeforeAnAttachmentStopsNoOtherCollection` is expected to fail, and `olderStateThatNoReplayCanRepairIsNotServed` asserts the stop.
