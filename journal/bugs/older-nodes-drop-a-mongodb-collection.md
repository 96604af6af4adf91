# Nodes on an older image dropped a MongoDB collection

`review-4`, found by a reviewer of the PostgreSQL bugs.

**Symptom.** All nodes went back to an image from before collection `invoices` existed. Their shards stopped, as they should. After two tables were created,
`invoices` and its 100 committed documents were gone from MongoDB.

**Cause.** Every call to MongoDB, and every schema change, first brought the database to the caller's catalog, and compared only version numbers. The second table
raised the old catalog's version above the database's. A collection that this catalog lacked counted as dropped.

**Fix.** Collections are created and dropped only after a write that has raised the shard's fence. A schema change waits for that. A leader that sees a new catalog raises
its fence past the reserved range, so that an image from just before the change fails its check too. Related changes:

- A registration whose ids and names contradict the catalog stops the shard. It used to bind a new collection to another's documents.
- A collection that cannot be created stops only itself, and later schema changes of collections. It used to stop every shard of the database.
- A new leader answers nothing from its unflushed changes until its first fence check has ended.
- `collection attach` refuses a collection whose drop is pending.

**Tests.** `logAndCatalogInAnOlderStateChangeNoCollection` and `collectionThatCannotBeCreatedBlocksNoOtherAndIsCreatedAfterTheRepair` in `MongoStoreContract`;
`MongoStoreTest.collectionIsNotBoundToTheRegistrationOfAnotherWithItsId`. Tests that created collections through `MongoStore.applyCatalog` now raise a fence.

**Cost.** A leader looks for a new catalog every 25 ms, and each schema change makes it raise its fence once. With no leader, a change stays pending.

The same review found that [`collection create` adopted documents](collection-create-adopted-documents.md).
