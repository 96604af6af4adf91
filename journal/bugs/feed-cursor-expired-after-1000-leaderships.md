# A feed cursor expired within its retention

Found by a review of the documented limits.

**Symptom.** After about 1,000 changes of one shard's leader, an older cursor got EXPIRED although its entries were stored.

**Cause.** A cursor is checked against the ids of the leaderships, of which a shard kept 1,024, since each batch with an entry stored all of them again.

**Fix.** Beyond 64, they have a key of their own, which is written once in a leadership. They are dropped with their entries, or beyond 65,536: a new leader every 10 s for a week.

**Tests.** `FeedEpochsTest.retainedStampStaysReadableAfter1100Leaderships`, `FeedLeadershipTest`. With 1,050 restarts, the latter fails without the fix and passes with it, but takes 30 s.

**Cost.** It needs cluster version 7, and gives the feed's record format 4. Each answer of a shard to a read has 16 bytes for each of those leaderships.
