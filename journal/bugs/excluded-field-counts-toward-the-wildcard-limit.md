# A field that a wildcard index excludes counts toward its limit

**Name:** `recheck-mongodb-2`. **Found by** a tester of the fixes for MongoDB.

**Symptom.** Under the index `{"$**": 1}` with `wildcardProjection: {telemetry: 0}`, an attached document has 600,000 numbers under `telemetry`, and one index key.
`document.set /state` aborts with TOO_LARGE. No data is lost. It is a regression of [the index checks at the vote](committed-documents-that-mongodb-could-not-index.md): 0.3.0 commits and flushes the edit.

**Cause.** `IndexRestrictions.read` ignored `wildcardProjection`, and widened `a.tags.$**` to all of `a`.

**Fix.** `IndexCoverage` keeps the full prefix and the projection's paths, and only covered values count toward the limit.

**Tests.** `fieldThatAWildcardIndexExcludesDoesNotCountTowardItsLimit` and `onlyCoveredNestedPathsCountTowardTheWildcardLimit` in `DeferredWritesTest`.

**Cost.** The vote compares each value's path with those of the index.

**What failed.** Exempting the documents that a partial index omits [let a delete end `mongod`](delete-of-an-omitted-document-ended-mongod.md), so that is undone.

**Later.** Such a document [may have a `$symbol`](symbol-was-refused-outside-a-partial-index.md) in a field of a collated index.
