# A replica move ended open snapshots

Entry: `feed-6`. Found by a tester of the feed.

**Symptom.** After nodes were added or drained, snapshot reads got SNAPSHOT_LOST and running backups failed, although no node had stopped.

**Cause.** A node deleted a moved replica at once, with the storage under its open views.

**Fix.** `LocalReplicas` defers the deletion until the shard has no open view. The replica keeps running meanwhile, as it does on a node that has not
learned of the move, so Raft meets no new state. If the shard moves back, the replica catches up and keeps its views.

**Rejected.** Stopping Raft and keeping only the database: a stopped group pins the node's shared log, and a returning replica needs the same directory.

**Tests.** `SnapshotRebalancingTest`: `snapshotSurvivesTheAdditionOfNodes`, `snapshotKeepsItsValuesWhileItsReplicaMovesAwayAndBack` and
`movedReplicaAndItsDatabaseSnapshotEndWithTheLastLease`.

**Cost.** The old replica's disk space is freed only after its last lease. A node that is short of space ends snapshots, but not backups.

**Unchanged.** `cluster remove` takes a node out of the cluster without waiting for its views, which are then lost as after a stop.
Waiting would let a `read` token postpone the revocation of that node's certificate for ever.
