# With MongoDB, a snapshot that opened just after a leader change was unreadable

Found by the developer of the fix for `user-3`, with backups during drains.

**Symptom.** One of 8 backups failed with "its leader is still connecting or restoring", although MongoDB was healthy.

**Cause.** A new leader opened views before its first write to MongoDB, which supplies the cluster time that a view reads at.

**Fix.** It refuses cuts with UNAVAILABLE until then, and they are retried. Once the database has failed, or been silent for 2 s, it opens views
as before, so that rows can be read during an outage. A replica now answers such requests from its start, and not only from its first leadership.

**Test.** `SnapshotRebalancingTest.snapshotThatOpensWhileANewLeaderConnectsToItsDatabaseIsReadable`.

**Cost.** No snapshot opens while a new leader connects.
