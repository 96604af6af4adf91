# The nodes of a discarded addition formed a rival cluster

**Found by** a developer, by reading, and shown in the simulator only. It has no entry name.

**Symptom.** All shards moved to two new nodes and one founder, while another founder was down. The new nodes stopped, the first founder got an empty disk, and a vouch
discarded the addition. When the new nodes returned, they elected leaders of their own, and a member halted because a term had two leaders.

**Cause.** Members sent no heartbeat to nodes that their metadata lacks, so those never learned of the new epoch. And the two groups raised each other's terms.

**Fix.** Members send heartbeats to every reachable node that has metadata. Such a node adopts theirs, accepts no metadata change as a leader, and deletes its replicas.
A replica ignores the term of a node that is not its voter and has an obsolete [generation](term-reused-after-a-vouch.md).

**Test.** `DiscardedMetadataTest.nodesOfADiscardedAdditionLoseNoCommitAndCanBeAddedAgain`. A second lead did not reproduce: `silentNodeIsReplacedAfterAVouch` passed before the fix.

**What remains.** Until they reach a member, the returning nodes are a majority with intact disks, and cannot know of the vouch. Their commits are lost.
`isolatedNodesOfADiscardedAdditionLoseNoCommit` was expected to fail.

**Cost.** The deleted replicas may be the last copy of the commits whose loss the vouch accepted.

**Later.** `cluster recover` replaced `cluster vouch`, and the tests of a vouch [were replaced](../cluster-recover.md#replaced-tests-and-scripts).
