# A string with a large collation key commits and is never flushed

**Name:** `recheck-mongodb-1`. **Status:** open. **Found by** a tester of the fixes for MongoDB.

**Symptom.** Under an index with `collation: {locale: "en"}`, a put of 5,500,000 times U+FDFA (16.5 MB) in the indexed field commits. Each flush takes about 6 s and fails with
`BufBuilder attempted to grow() to 234000004 bytes, past the 125MB limit`. The collection answers RETRY, also to a put that would replace the value.
During each attempt, so do the shard's other collections. The tester saw it in 2 of 2 runs, and not without the collation.

**Cause.** Under a collation, `IndexRestrictions` checks only for `$symbol`. ICU expands this character of 3 bytes to 18 collation elements.

**Suggested fix.** Under a collation, refuse with TOO_LARGE if the covered strings exceed a fixed count of non-ASCII characters, also for `MongoPatch.Push`.
A direct insert indexed 1,000,000 of these characters in 0.6 s.

**Test.** `DeferredWritesTest.stringWhoseCollationKeyIsTooLargeIsRejectedBeforeTheVote`, expected to fail. It checks the vote, and does not run the flush.
