# `collection create` adopted another program's documents

The remainder of `review-4`, found by a reviewer of the PostgreSQL bugs.

**Symptom.** Documents that another program inserted after the command's check, and before a shard leader set the validator, were served from the new collection. The feed showed it as empty.

**Cause.** A catalog does not tell a created collection from an attached one, so the leader accepted whatever it found.

**Fix.** `collection attach` records the collection's UUID in `twofold.metadata`. Without that record, the leader looks for a document after it has set the validator, and records it as
a foreign write before it registers the collection. An operator then accepts it like any other, which also notifies the feed.

**Tests.** `DeferredWritesTest.insertBetweenTheCheckAndTheCreationStopsTheCollection`, `MongoStoreTest.collectionWithDocumentsIsAttachedButNotCreated`.

**Cost.** Three more calls for each creation. An attachment that is still pending at an upgrade must be accepted once.
