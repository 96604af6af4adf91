# With MongoDB, a change of leader ends snapshots

Entry: `user-3`. Found by a tester who followed the manual. Open, with no attempt at a fix.

**Symptom.** After a document shard hands over, a snapshot read gets SNAPSHOT_LOST, and a running backup fails.

**Test.** `SnapshotRebalancingTest.snapshotOfExternalDocumentsSurvivesALeaderChange`, expected to fail.
