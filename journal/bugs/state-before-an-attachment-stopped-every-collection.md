# A MongoDB state from before an attachment stopped every collection

The remainder of [`transfer6-12`](older-mongodb-lost-acknowledged-documents.md), from the known issues.

**Symptom.** After MongoDB returned to a state from before an attachment or a foreign write, its shards stopped although they had every lost commit. A restore of a backup then lost the later commits to all stores.

**Cause.** Such a state may lack documents that no shard has written, and a shard stored only one lowest fence for all collections.

**Fix.** `ReplayState` stores that fence for each collection. A replay from before it first stops that collection as a foreign write does, keeps its changes as unflushed commits, and repairs the others.
The operator puts back the documents or the newer state, or accepts the contents. Twofold never had a copy of those documents, so it cannot do more.

**Tests.** In `DeferredWritesTest`: `stateFromBeforeAnAttachmentStopsOnlyThatCollection` and `stateFromBeforeAnAcceptanceNeedsAnotherAcceptance`. They replace the two cases of `olderStateThatNoReplayCanRepairIsNotServed` that required the stop of the shard.

**Cost.** The stored format of cluster version 7 changed. If the newer state returns after such a replay, the collection needs an acceptance too.

**Regressions.** [An older TTL index deleted replayed commits](older-state-brought-back-a-ttl-index.md), and [a replay at its limit never ended](replay-at-its-deferral-limit-never-ended.md).

**Left.** A state from before a detachment, a split or a `cluster recover` still stops the shard: its changes belong to a collection that the owner has written since, or are in another shard's log, or in none.
