# A rebooted cluster waited for drained nodes

**Name:** `recheck-lineage-7`. **Found by** the tester of [the fix that caused it](removed-nodes-on-old-images-formed-a-rival.md).

**Symptom.** Two of five nodes were drained and off. After a power loss of the other three, 0 of 4 shards had a leader until two vouches.

**Cause.** Every silent node of a shard's role counted as one to which the shard could have moved.

**Fix.** With several replicas, a drained, leaving or dead member that holds no replica does not count. With `replicas: 1` it still does, because
the rollback of a single disk would otherwise lose commits.

**Tests.** `OutdatedDirectoryTest.rebootedClusterResumesWithoutItsDrainedNodes` and `onlyReplicaOnAnImageFromADrainWaitsForTheDrainedNode`.

**Cost.** Let all replicas of a shard start from images that were taken while those members were out of service, and let the members, which have since returned,
be silent. The images then serve, as in 0.3.0. They read the same bytes and receive the same messages as after the power loss above, so no rule separates the cases.
`imagesOfAllReplicasFromADrainServeNothingWhileTheReturnedNodesAreStopped` was expected to fail.

**Later.** The tests above that no longer exist [were replaced or deleted](../cluster-recover.md#replaced-tests-and-scripts), and none is expected to fail. A rebooted cluster now awaits its drained nodes, or their expulsion, so `imagesOfAllReplicasFromADrainServeNothingWhileTheReturnedNodesAreStopped` passes.
