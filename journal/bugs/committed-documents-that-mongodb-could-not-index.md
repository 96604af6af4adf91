# Committed documents that MongoDB could not index

`mongodb-7`, found by a tester of MongoDB; `connectors-8`, found by a tester of connectors; `reports-4`, found by a tester of earlier reports.

**Symptom.** A put committed, its flush failed for ever, and its collection or shard answered RETRY. The documents were a `$symbol` under an index with a collation, a name of 30,000 characters
above 20,000 numbers under a wildcard index, and 1,200,000 numbers under an ordinary index.

**Cause.** The vote knew nothing of indexes, and every attempt of a flush had the same 5 s.

**Fix.** Each node lists a collection's indexes when its change stream starts, and again when that shows one created or dropped. `IndexRestrictions` refuses the first two documents at the vote.
Refusing the indexes in `collection attach` would have missed those that exist already or are added later. `FlushTimeouts` doubles a document's timeout after each expiry.

**Tests.** `symbolIsRejectedBeforeTheVoteOnlyUnderAnIndexWithACollation` and `documentWhosePathsOverflowAWildcardIndexIsRejectedBeforeTheVote` in `DeferredWritesTest`;
`MongoRestrictionsTest.symbolUnderAnIndexWithACollationIsRefusedOrFlushed`; `MongoAvailabilityTest.writeThatOutlastsTheTimeoutIsFlushedByALaterAttempt`.

**Cost.** One `listIndexes` for each collection after a schema change, a change of an index or a failure. Under a wildcard index, the vote on an append reads a body of 16 KiB or more.

**Left.** An index that is created between a vote and its flush can still reject it, but the collection keeps serving, as `indexThatIsCreatedBetweenAVoteAndItsFlushLeavesTheCollectionServing` shows. Nothing in MongoDB lets a vote hold off `createIndexes` without a write on the commit's path.
A flush also fails on a server whose cache or transaction lifetime is too small for one document's index keys.
With the smallest cache, 256 MB, a document with 100,000 index keys was flushed in 0.7 s, and its replacement with 300,000 was not within 70 s. The vote cannot know that limit, since the user's roles
do not show the cache's size, and a fixed one would refuse documents that larger servers hold. [Such a document](flush-that-timed-out-stopped-its-shard.md) stops nothing else.
