# Former directories served while the moved nodes were stopped

The remainder of [`history7-3`](former-directories-join-the-lease-through-an-unmoved-node.md), reproduced in the simulator.

**Symptom.** Two nodes of each role had moved, and the third had missed later commits. While the moved nodes were stopped, their former directories started beside the third. They raised the fences, so that the real cluster's shards stopped when it returned.

**Cause.** A record names only its last holder, so a former directory looked like another move.

**Fix.** A process that replaces its node's record first stores the replaced directory, of which the last eight are kept (`FormerDirectories`). In such a directory no replica resumes without a recovered majority. It gets the lease once all of its replicas have followed a leader for 3 s. So a node that moves back, or whose new disk has an earlier inode, needs no operator.

**Rejected.** Refusing a former directory for good: a node often moves back after its disk was replaced.

**Tests.** `NodeLeaseTest.formerDirectoryOfAStoppedNodeIsKeptOutAlthoughItReachesAnUnmovedPeer`. In `IsolatedCopyTest`: `formerDirectoriesChangeNothingWhileTheMovedNodesAreStopped`, `nodesMoveAndMoveBackAsSoonAsTheClusterIsSettled` and `majorityThatMovesBackAtOnceServesOnceAnOperatorAcceptsIt`.

**Cost.** Most replicas of a shard that move back at the same time need `accept-move`. A database gets up to eight more records for each node, which have no generation, like those of removed nodes.

**During an outage.** Only the databases know the former directories. Those that start while none answers resume after 2 s, since waiting would stop the other shards after an ordinary reboot during an outage. They then passed as recovered, and got the lease.
Now a process that could not read the records in those 2 s takes no lease while most voters of one of its shards run in former directories. That includes the unmoved node, [unless a voter has kept the lease](nodes-that-moved-back-during-an-outage-got-no-lease.md). The error names them and `accept-move`. It affects no cluster whose nodes never returned to a directory.
The tests are `formerDirectoriesThatStartDuringAnOutageOfTheDatabasesServeNoStaleRead`, `majorityThatMovesBackDuringAnOutageServesOnceAnOperatorAcceptsIt` and `movedClusterResumesAloneAfterARebootDuringAnOutage`.

**What remains.** A restart once the database answers forgets that start: `formerDirectoriesThatRestartAfterAnOutageOfTheDatabasesServeNoStaleRead` is expected to fail. By reading, an unmoved node that has kept running keeps its lease too.
No proof excludes a fix. Every start would have to await its peers' holders before it takes the lease, and a holder would have to give up its lease on what its peers last answered. An outdated answer would then stop a healthy node, so that was not built.
Directories that were left under release 0.6.0 are not recorded, and an only replica has no majority to wait for.

**Closed** by [the history of starts](../start-history.md), which replaces the mechanism above.
