# An accepted foreign write to MongoDB has no feed entry

`connectors-10`, found by a tester of connectors. It is open.

**Symptom.** Another program deletes a document, and an operator accepts that. The document reads as absent, but the feed has no entry after its put, and cursors stay valid.
A reader's copy differs until it copies the collection again.

**Cause.** The acceptance is only a flag in MongoDB (`Findings`), and never reaches the catalog.

**Possible fix.** Make the acceptance a catalog change that emits `collection.attach`, as PostgreSQL's repair emits `table.attach`. That was not attempted.

**Test.** `MongoClusterTest.acceptedForeignWriteHasAFeedEntry`, marked `@ExpectedToFail`: the commits before and after the acceptance are adjacent in the feed.
