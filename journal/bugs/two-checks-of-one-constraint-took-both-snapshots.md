# Two checks of one constraint took both snapshots

**Name:** `history6-4`. **Found by** a tester who checked histories.

**Symptom.** On PostgreSQL no snapshot opened while a unique index was added through a node that did not lead the metadata shard.

**Cause.** That shard's leader started a second check within 5 s, in case the first had failed.

**Fix.** The leader's checks of constraints and bounds run one at a time, and only if two snapshots can be opened. Running every check on the leader would have lost the message that names the violating row.

**Test.** `UniqueIndexTest.metadataLeaderLeavesTheLastSnapshotToApplications`.

**Cost.** That test takes the last snapshot for a moment every 15 s. While an application holds one, an interrupted change waits for up to 10 minutes.
