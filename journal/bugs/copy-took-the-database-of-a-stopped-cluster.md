# A copy took the database of a stopped cluster

`transfer6-9`, found by a tester of transfers and copies.

**Symptom.** A copy that started while its original was stopped took the lease, and served without an acknowledged commit. The original then halted.

**Cause.** Any process could start a generation after 3 s of silence, whatever directory the records named.

**Fix.** A takeover needs a record of the latest generation from the process's own directory or a peer's: the same host name, path and inode, or the same boot id, device and inode. Otherwise an operator creates `accept-move` on one node, which deletes it once it has every lease. The records are unchanged.

**Tests.** `IsolatedCopyTest.copyThatStartsWhileAllOriginalsAreDownChangesNothing` and `movedClusterServesOnceAnOperatorAcceptsTheMoveOnOneNode`; `NodeLeaseTest.copyTakesOverOnlyAfterAnOperatorAcceptsTheMove` and `directoryOutlastsARebootOrANewContainer`. The earlier cases of `NodeLeaseTest` now use boots of one directory, and `RelocatedCluster` accepts its move.

**Cost.** A move of all nodes needs that step. A clone of whole machines still passes for a reboot.
