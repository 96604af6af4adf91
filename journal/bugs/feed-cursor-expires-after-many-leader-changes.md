# A feed cursor expires after many leader changes

Entry 42 of the earlier issues. Found by a review of release 0.3.0. Open; only its message is fixed.

**Symptom.** A cursor within `feed_retention` gets EXPIRED after 1,024 leaderships of one coordinator shard. The error said that its transactions were deleted.

**Cause.** A cursor proves its history by the leaderships that covered its stamp. A shard logs their list with each batch, so the list has a limit.

**Fix.** The error names the leaderships when they are the cause.

**Test.** `FeedEpochsTest.expiryNamesItsCause`. `retainedStampStaysReadableAfter1100Leaderships` was expected to fail until [a later fix](feed-cursor-expired-after-1000-leaderships.md). Neither case ran on real processes.

**Not done.** Accepting such a cursor unchecked would accept one from a rolled-back history, which turns a refusal into a wrong answer.
A whole fix stores each leadership under its own key, and asks each shard for the one of a stamp.

**Cost.** None.
