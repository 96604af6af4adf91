# An accepted foreign write to MongoDB had no feed entry

`connectors-10`, found by a tester of connectors.

**Symptom.** Another program deleted a document, and an operator accepted that. The document read as absent, but the feed had no entry after its put, and cursors stayed valid.

**Cause.** The acceptance was only a flag in MongoDB (`Findings`), and never reached the catalog.

**Fix.** The leader of the database's first shard turns an acceptance into the catalog change `collection.attach`, and then records the finding's time as `publishedTime`.
Until then the collection takes no transaction, so the entry precedes every commit on the accepted state. A new leader repeats the change. An acceptance under an earlier
release has no `publishedTime`, and gets its entry after the upgrade.

**Tests.** `MongoClusterTest.acceptedForeignWriteHasAFeedEntry`, `DeferredWritesTest.acceptedWriteIsServedOnlyOnceItIsPublished`.

**Cost.** An accepted collection resumes two checks of the change stream later. That needs a leader of the metadata shard and, with the feed enabled, of each coordinator shard.
