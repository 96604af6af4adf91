# Images of drained nodes hid the present leaders

Found by a developer's test of [`last9-1`](images-of-all-founders-served-beside-a-later-member.md), in the simulator.

**Symptom.** Three drained founders started on old images in a partition. After it healed they deleted their replicas, but the current nodes still answered "shard row-0 has no reachable leader" 20 s later.

**Cause.** A node routes to the highest announced term. The images had elected leaders in higher terms, and announced them once. Only the leaderships of removed nodes were ignored.

**Fix.** A node also ignores the leadership of a node that the shard has left, unless that one has newer metadata [and is not drained](images-with-a-higher-version-stopped-the-current-nodes.md), or the cluster is salvaged. Such a node is about to delete its replica anyway.

**Test.** `LostMemberTest.imagesOfDrainedFoundersStopNoCurrentNode`.

**Cost.** None. The nodes that ran on the images keep their own higher terms, and route to no leader until they restart.
