# Snapshot requests stopped all flushes while one table was locked

`connectors4-3`, found by a tester of the connectors. Also in 0.3.0.

**Symptom.** With 16 row shards on a node, another program locked an idle table while a client requested snapshots. Nothing was flushed for 52 s, and writes to another table got OVERLOADED.

**Cause.** A view pauses its shard's flushes until its database snapshot is open. Each opening waits 2 s for the lock, on 3 threads. The cut failed after 5 s, but its openings stayed queued with their pauses, and the next cut added more.

**Fix.** Closing an `ExternalView` resumes the flushes and skips a queued opening. A snapshot that opens after the close serves no row, since it may be newer than the view.
In the same case all 444 writes now commit, and the sampled lag stays under 4.8 s.

**Tests.** `ExternalRowStoreTest`: `viewThatClosesBeforeItsSnapshotOpensPausesNoFlushAndOpensNone`, `viewThatClosesWhileItsSnapshotOpensServesNoRowAndClosesTheSnapshot`.

**Rejected, untried.** `NOWAIT`, or a shorter limit on the pause: a brief lock or a slow connection would then lose a snapshot that opens today.

Each attempt [still delayed the flushes](slow-connection-of-a-view-delayed-flushes.md) until its cut ended.
