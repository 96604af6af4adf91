# A `$symbol` was refused in a document that a partial index omits

The remainder of [`recheck-mongodb-2`](excluded-field-counts-toward-the-wildcard-limit.md), found by a tester of the fixes for MongoDB.

**Symptom.** Under a partial index with a collation, every write of a `$symbol` in the indexed field aborted with TYPE_MISMATCH, although MongoDB stores such a document if the filter omits it.

**Cause.** The vote does not evaluate `partialFilterExpression`.

**Fix.** Such a body gets a dry run, so the server evaluates the filter. An append to a field of the filter reads the body, since it could move a document with a symbol into the index.
MongoDB 8.3 replaced and deleted an omitted document with a symbol without an error. The limits on size still apply to [every document](delete-of-an-omitted-document-ended-mongod.md).

**Tests.** In `DeferredWritesTest`: `documentThatAPartialIndexOmitsMayHaveASymbol`, which was expected to fail, and `documentWithASymbolCannotEnterAPartialIndexWithACollation`.

**Cost.** One dry run for each such write, and a read of the body for each such append.
