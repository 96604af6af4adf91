# A prompt acceptance rebuilt an index from stale cached bodies

`mongodb6-13`, found by a tester of MongoDB.

**Symptom.** After an acceptance within half a second of the finding, a lookup returned 10 of 16 documents for good.

**Cause.** The index ids were renewed before every shard had seen the finding and emptied its cache.

**Fix.** An acceptance is published only once no shard is pending. The child of a split since the finding becomes pending too.

**Tests.** `DeferredWritesTest.acceptanceIsPublishedOnlyOnceNoShardIsPending`.

**Cost.** A collection resumes up to two checks of the change stream later. An index that 0.6.0 has built from stale bodies cannot be recognized, and must be added again.
