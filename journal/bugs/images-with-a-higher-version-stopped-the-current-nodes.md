# Images with a higher metadata version stopped the current nodes

**Name:** `repairs10-4`. **Found by** a tester of [the fix for drained nodes](images-of-drained-nodes-hid-the-leaders.md), which missed this case. Partly fixed.

**Symptom.** Three drained founders ran on old images in a partition, and passed the current metadata version. They knew one current node. After the partition healed, all current nodes reported a lost commit, and knew no leader even after the images were stopped. Only a restart helped.

**Cause.** A node accepted the leaderships of any sender with a higher version, also one that it refused to adopt. The images' terms hid the real leaders, and the notice of `CoordinatorLoss` ends only once the shard has a leader.

**Fix.** The leadership of a drained node counts only for the shards that the receiver's copy places on it.

**Test.** `LostMemberTest.currentNodesServeOnceTheImagesThatKnowOneOfThemAreStopped`.

**Cost.** A node that has missed a drained node's return to service learns of its leaderships one exchange of the metadata later.

**What remains.** The notice stops the current nodes while the images run: `LostMemberTest.imagesThatKnowOneCurrentNodeDoNotStopIt` is expected to fail. Ignoring a former holder's notice needs a proof that its coordinator has aborted no prepare on the current nodes. By reading, images of a former holder that is not drained can still hide the leaders.

**Closed** by [the restart epoch](../restart-epoch.md), which replaces the mechanism above.
