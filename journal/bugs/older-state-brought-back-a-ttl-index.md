# An older MongoDB state brought back a TTL index

`stores9-2`, found by a tester after [states before an attachment became replayable](state-before-an-attachment-stopped-every-collection.md). No release had it.

**Symptom.** The owner removed a TTL index or a validator, as `collection attach` demands, and MongoDB returned to a state that still had it. The index deleted the replayed commits after the acceptance. The validator stopped each later collection, and `status` showed no remedy.

**Cause.** The replay registered the collection without the checks of an attachment or a creation.

**Fix.** `OlderStateCheck` repeats them before the replay's first write: options and indexes for each unregistered collection, and the documents of an attached one. It also refuses a TTL index on a registered collection that has had a foreign write since.
The replay waits, with the violation in `status`, and starts once that is removed.

**Test.** `DeferredWritesTest.replayWaitsUntilAnOlderCollectionCanBeManaged`.

**Cost.** A violation delays all collections of the database's shards, since a registration covers a whole catalog. Such a replay first reads each attached collection in full, and again at each attempt while a document is refused.
