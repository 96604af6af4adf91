# With MongoDB, a change of leader ended snapshots

Entry: `user-3`. Found by a tester who followed the manual.

**Symptom.** After a document shard handed over, a snapshot read got SNAPSHOT_LOST after its whole timeout, and a running backup failed.

**Cause.** `DatabaseView` ran its callbacks on the event loop of one term, which drops all tasks once the leadership ends.

**Fix.** It uses the replica's loop. Its cluster time, fence and unflushed changes are fixed when it opens, so no later leader affects its answers.

**Test.** `SnapshotRebalancingTest.snapshotOfExternalDocumentsSurvivesALeaderChange`.

**On the way.** Backups still failed if they [began just after the change](mongodb-snapshot-opened-on-a-connecting-leader.md).

**Cost.** None.
