# The election of an older copy hides it from late watermarks

Entry: `recheck2-core-6`. Found by a tester of the fixes to the core. Open, with no attempt at a fix.

**Symptom.** With `replicas: 1`, a node boots on an image and a `cluster.yaml` from before a second node was added. If the original had not restarted
since the image was taken, the copy still serves 10 s after the added node starts, without a warning, and committed rows and documents read as absent
(3 of 3 runs). No client has to write. When two shards had moved to the added node, the copy went undetected in 1 of 7 runs, in which 4 of 8 reads
showed a row without its document. This widens the remainder of [an earlier fix](older-copy-served-some-shards.md).

**Cause.** `OlderCopyDetector.checkLeaderPosition` uses `LogPosition.reaches`, in which any index of the copy's new term passes all of the earlier
term. With moves, the newer metadata probably deletes the moved replicas before `ReplicaAgent.poll` compares them.

**Suggested fix (untested).** Unless the disk was vouched for, compare the peers' watermarks with the log's end at startup: one of a term below this
run's first must not exceed it. Do so in `CommitWatermarks.mergePositions`, because the maximum with the node's own position hides the peer's.

**Test.** `OutdatedDirectoryTest.olderCopyFromTheLastTermStopsServingOnceTheAddedNodeReachesIt` is expected to fail. It does not cover the race with
moved row shards.
