# Queued reads of an intact snapshot got SNAPSHOT_LOST

Entry 41 of [the earlier issues](../earlier-issues.md). An earlier fix covered only timeouts below 1 s.

**Symptom.** Of 400 reads from 200 threads on one PostgreSQL shard, 375 got SNAPSHOT_LOST, on which a client abandons its report. The snapshot was readable afterwards.

**Cause.** `ShardReads` took any timeout of 1 s or more for a lost view, also if the read only waited in the view's queue.

**Fix.** A read that is slow also sends a renewal, which waits in no queue, as a backup's read does. If that succeeds, the timeout is OVERLOADED.
A view counts as lost only if it refuses the renewal, or does not answer it for 1 s or half of the timeout, whichever is longer.

**Test.** `SnapshotTest.readsThatTimeOutInAQueueAreOverloadedAndLeaveTheSnapshotIntact`.

**Cost.** One small message for each slow read of a shard, and for nearly every read whose timeout is just over 1 s.
