# An older MongoDB state brought back a TTL index

`stores9-2`, found by a tester after [states before an attachment became replayable](state-before-an-attachment-stopped-every-collection.md). No release had it.

**Symptom.** The owner removed a TTL index or a validator, as `collection attach` demands, and MongoDB returned to a state that still had it. The index deleted the replayed commits after the acceptance. The validator stopped each later collection, and `status` showed no remedy.

**Cause.** The replay registered the collection without the checks of an attachment or a creation.

**Fix.** A state from before an attachment stops the shards again. A created collection had the same fault, so `OlderStateCheck` checks the options and indexes under its name before the replay's first write.
The replay waits, with the violation in `status`, and starts once that is removed.

**Tests.** In `DeferredWritesTest`: `replayWaitsUntilAnOlderCollectionCanBeManaged` and `olderStateThatNoReplayCanRepairIsNotServed`.

**On real processes.** The tester's script used a state from before an attachment, which stops the shard again. With a created collection instead, the TTL index deletes the commit at `afd53a87`. At `1dbd3c6e` `status` names the index, and both collections have their commits once it is dropped.

**Cost.** A violation delays all collections of the database's shards, since a registration covers a whole catalog.
