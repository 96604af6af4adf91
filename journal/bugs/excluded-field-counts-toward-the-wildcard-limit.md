# A field that a wildcard index excludes counts toward its limit

**Name:** `recheck-mongodb-2`. **Status:** open. **Found by** a tester of the fixes for MongoDB.

**Symptom.** Under the index `{"$**": 1}` with `wildcardProjection: {telemetry: 0}`, an attached document has 600,000 numbers under `telemetry`, and one index key.
`document.set /state` aborts with TOO_LARGE. No data is lost. It is a regression of [the index checks at the vote](committed-documents-that-mongodb-could-not-index.md): 0.3.0 commits and flushes the edit.

**Cause.** `IndexRestrictions.read` ignores `wildcardProjection`, so `Index.covers` is true for each field. By the code, it also ignores `partialFilterExpression`, and widens `a.tags.$**` to all of `a`.

**Suggested fix.** Keep the full prefix and the projection's paths in `Index`, and descend only into covered paths when summing path bytes and searching for symbols.

**Test.** `DeferredWritesTest.fieldThatAWildcardIndexExcludesDoesNotCountTowardItsLimit`, expected to fail.
