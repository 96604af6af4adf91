# A string with a large collation key commits and is never flushed

**Name:** `recheck-mongodb-1`. **Found by** a tester of the fixes for MongoDB.

**Symptom.** Under an index with `collation: {locale: "en"}`, a put of 5,500,000 times U+FDFA (16.5 MB) in the indexed field commits. Each flush takes about 6 s and fails with
`BufBuilder attempted to grow() to 234000004 bytes, past the 125MB limit`. The collection answers RETRY, also to a put that would replace the value.
During each attempt, so do the shard's other collections. The tester saw it in 2 of 2 runs, and not without the collation.

**Cause.** Under a collation, `IndexRestrictions` checked only for `$symbol`. ICU expands this character of 3 bytes to 18 collation elements.

**Fix.** The vote refuses with TOO_LARGE if the strings in the covered top-level fields exceed 16 MiB in NFKD, the form that a collation key grows with.
A count of non-ASCII characters would refuse text that MongoDB can index: direct inserts of 16 MB of ASCII or of Chinese took under 2 s, also at strength 5.

**Tests.** `stringWhoseCollationKeyIsTooLargeIsRejectedBeforeTheVote` and `appendsCountTowardTheCollationLimitTogether` in `DeferredWritesTest`.

**Cost.** An append to a covered field reads a document of about 1.5 MB or more. The limit is conservative: it allows about 508,000 times U+FDFA, and MongoDB indexed 1,000,000.
