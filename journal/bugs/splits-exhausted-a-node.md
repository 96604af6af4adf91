# Thousands of splits could exhaust a node

**Found by** a stress tester.

**Symptom.** A request for 4,096 row shards stopped the commits of a node for 3.5 s. After 560 splits its live heap was 137 MB, and grew with the square of the shards. Nothing limited their open files.

**Cause.** The request sorted all shards and searched the widest for each split. Each replica retained the metadata of its start, in the supplier of its first voters.

**Fix.** The projection uses a priority queue and sorts nothing. A replica retains only its voters. A node refuses a split, which drops the pending ones, beyond one replica for each MiB of heap or for 24 of its open files.

**Measured** on one node with `-Xmx512m`, in one run: 31 MB of live heap and 1,126 files with 90 shards, 50 MB and 3,270 with 269, and 60 MB and 4,259 with 348.

**Tests.** `SplitFaultTest.splitsAreDroppedOnceANodeHasAllReplicasThatItCanHold`, and `childrenRetainNoEarlierMetadata`, which fails with the former supplier. The stall has none, since it is a matter of CPU time.

**Cost.** New shards stay on their parent's nodes until the last split, so near the limit a large request must be repeated after the rebalancing.
