# Restored nodes follow two nodes that missed a repeated restore

`imports7-6`, found by a tester of the fixes for values and imports. It is the rest of `operator7-7`.

**Symptom.** A backup was restored again on three of five nodes. Five of eight shards served data that was committed after the first restore, and `status` blamed the three restored nodes. After the other two were restored too, no shard had a leader.

**Cause.** `NodeIdentity.isEarlierRestore` recognized only a single peer of the earlier restore.

**Fix.** `restore` gives each directory a random id, which the handshake presents. A founding awaits all founders, records their ids, and passes them to every node that joins. A restored founder adopts no founding that lacks its id, and names its nodes. That also covers `replicas: 1`, where the case looks like an ordinary founding.

**Rejected.** Counting the peers that have served cannot tell three missed machines from two old disks.

**Tests.** `MembershipRepairTest.repeatedRestoreRecoversFromTwoMissedNodesOfFive` and `repeatedRestoreWithOneReplicaRecoversFromAMissedNode`.

**Cost.** A new file `restore-ids`, and 13 bytes for each founder in a restored cluster's handshakes. A founder that alone is restored again no longer joins the running cluster; it needs an empty directory. A founding of release 0.6.0 has no ids, so only a single node of it is recognized. The machines that were missed still serve the shards of which they hold a majority, under their own history id, as in a partition.
