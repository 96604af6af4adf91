# A field that a wildcard index excludes counts toward its limit

**Name:** `recheck-mongodb-2`. **Found by** a tester of the fixes for MongoDB.

**Symptom.** Under the index `{"$**": 1}` with `wildcardProjection: {telemetry: 0}`, an attached document has 600,000 numbers under `telemetry`, and one index key.
`document.set /state` aborts with TOO_LARGE. No data is lost. It is a regression of [the index checks at the vote](committed-documents-that-mongodb-could-not-index.md): 0.3.0 commits and flushes the edit.

**Cause.** `IndexRestrictions.read` ignored `wildcardProjection`, and widened `a.tags.$**` to all of `a`.

**Fix.** `IndexCoverage` keeps the full prefix and the projection's paths, and only covered values count toward the limit.

**Tests.** `fieldThatAWildcardIndexExcludesDoesNotCountTowardItsLimit` and `onlyCoveredNestedPathsCountTowardTheWildcardLimit` in `DeferredWritesTest`.

**Cost.** The vote compares each value's path with those of the index.

**Partial indexes.** The limits also applied to documents that a partial index omits. `PartialFilter` now evaluates `partialFilterExpression` for missing fields and for comparisons of scalars.
Under a collation, an append to a field of the filter reads the document, since it may add that to the index. The tests are `documentThatAPartialIndexOmitsDoesNotCountTowardItsLimit`,
`appendThatAddsADocumentToAPartialIndexIsValidated`, and `MongoStoreTest.partialFilterAdmitsEveryDocumentThatTheServerMatches`, which compares with the server's results.

**Left.** An array, a decimal, a string under a collation or a value of another type than its operand counts as a match: a wrong omission would commit a write that MongoDB then rejects.
`documentThatAPartialIndexOmitsByAnArrayIsNotRestricted` is expected to fail.
