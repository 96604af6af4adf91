# A handle from before a split needed the metadata shard

A lead of a tester of growth, reproduced in the simulator.

**Symptom.** After a coordinator split, a resent commit with the parent's handle got UNKNOWN through a node that had started while the metadata shard had no leader.

**Cause.** A handle that names another shard than its id was taken for a sign of a wrong shard count in `cluster.yaml`.

**Fix.** A node whose shard map has a split has that map from its cluster, and passes the request on.

**Test.** `SplitTest.commitWithTheParentsHandleIsAnsweredWhileTheMetadataShardHasNoLeader`.

**Cost.** None.
