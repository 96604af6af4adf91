# A dry run ignored an index whose filter has the `_id`

`clients7-3`, found by a tester of clients.

**Symptom.** Under a partial 2dsphere index that was created later, an invalid point committed and could not be flushed.

**Cause.** A dry run inserted its body under a new ObjectId, which the filter omitted. Only `attach` refused such an index.

**Fix.** Under such an index, a dry run deletes the document and inserts the body under the real `_id`, in its aborted transaction. So `attach` accepts the index too.

**Tests.** `DeferredWritesTest.partialIndexWithAFilterOnTheIdRejectsOnlyItsDocuments`, which replaces the case of that refusal in `MongoStoreTest`.

**Cost.** Those dry runs can conflict with a flush of the same document, and are then repeated.
