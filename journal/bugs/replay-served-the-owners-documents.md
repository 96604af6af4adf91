# A replay served the owner's documents as a created collection

A lead from reading the replay, confirmed by its test. No release had it.

**Symptom.** A collection was detached, or its attachment failed after the check. Its owner emptied or dropped it, and `collection create` took the name. After MongoDB returned to the state with the owner's documents, the created collection showed them, and nothing was reported.

**Cause.** The older state still had the marker `attached/NAME`, which lets a new collection keep its documents. Without a marker, the collection stopped as it should.

**Fix.** Before a replay takes the fence, it revokes each marker whose name is not registered. The collection then stops until the documents are deleted or accepted.

**Test.** `DeferredWritesTest.ownersCollectionInAnOlderStateIsNotServedAsACreatedOne`.

**Cost.** An attachment that runs while a replay begins needs an acceptance.
