# A replica move ends open snapshots

Entry: `feed-6`. Found by a tester of the feed. Open, with no attempt at a fix.

**Symptom.** After row nodes are added, a snapshot read gets SNAPSHOT_LOST, although no node has stopped.

**Test.** `SnapshotRebalancingTest.snapshotSurvivesTheAdditionOfNodes`, expected to fail.
