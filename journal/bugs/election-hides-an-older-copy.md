# The election of an older copy hides it from late watermarks

Entry: `recheck2-core-6`. Found by a tester of the fixes to the core.

**Symptom.** With `replicas: 1`, a node boots on an image and a `cluster.yaml` from before a second node was added. If the original had not restarted
since the image was taken, the copy still serves 10 s after the added node starts, without a warning, and committed rows and documents read as absent
(3 of 3 runs). No client has to write. When two shards had moved to the added node, the copy went undetected in 1 of 7 runs, in which 4 of 8 reads
showed a row without its document. This widens the remainder of [an earlier fix](older-copy-served-some-shards.md).

**Cause.** `OlderCopyDetector.checkLeaderPosition` uses `LogPosition.reaches`, in which any index of the copy's new term passes all of the earlier
term. With moves, the newer metadata probably deletes the moved replicas before `ReplicaAgent.poll` compares them.

**Fix.** A `Watermark` also keeps the highest index of the earlier terms since the last vouch, and each node stores its first commit in the last term that it led.
In one history that commit has the higher index. Otherwise the node stops its replicas, and after a restart they wait for a vouch.

**What failed.** The first version refused a vouched node that lost power before it had stored the new positions. The term of its log now shows the vouch.

**Tests.** `olderCopyFromTheLastTermStopsServingOnceTheAddedNodeReachesIt` and `electedOlderCopyStaysStoppedUntilASalvage` in `OutdatedDirectoryTest`.

**Cost.** Two positions for each shard in the periodic message, and up to three in `commit-watermarks`. If the copy committed to a shard that had moved,
the shard's new node can need a vouch too.
