# Former directories served while the moved nodes were stopped

The remainder of [`history7-3`](former-directories-join-the-lease-through-an-unmoved-node.md), reproduced in the simulator.

**Symptom.** Two nodes of each role had moved, and the third had missed later commits. While the moved nodes were stopped, their former directories started beside the third. They raised the fences, so that the real cluster's shards stopped when it returned.

**Cause.** A record names only its last holder, so a former directory looked like another move.

**Fix.** A process that replaces its node's record first stores the replaced directory, of which the last eight are kept (`FormerDirectories`). In such a directory no replica resumes without a recovered majority. It gets the lease once all of its replicas have followed a leader for 3 s. So a node that moves back, or whose new disk has an earlier inode, needs no operator.

**Rejected.** Refusing a former directory for good: a node often moves back after its disk was replaced.

**Tests.** `NodeLeaseTest.formerDirectoryOfAStoppedNodeIsKeptOutAlthoughItReachesAnUnmovedPeer`. In `IsolatedCopyTest`: `formerDirectoriesChangeNothingWhileTheMovedNodesAreStopped`, `nodesMoveAndMoveBackAsSoonAsTheClusterIsSettled` and `majorityThatMovesBackAtOnceServesOnceAnOperatorAcceptsIt`.

**Cost.** Most replicas of a shard that move back at the same time need `accept-move`. A database gets up to eight more records for each node, which have no generation, like those of removed nodes.

**What remains.** Only the databases know the former directories. Those that start while none answers resume after 2 s. `formerDirectoriesThatStartDuringAnOutageOfTheDatabasesServeNoStaleRead` is expected to fail. Waiting for a database would stop the other shards after an ordinary reboot during its outage. Directories that were left under release 0.6.0 are not recorded, and an only replica has no majority to wait for.
