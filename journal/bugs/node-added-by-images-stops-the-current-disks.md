# A node that old images added stops the current disks

**Open.** **Found by** a tester of the stop for [a lost member](images-of-all-founders-served-beside-a-later-member.md), which causes it.

**Symptom.** Images of all founders added a node. When the current disks returned beside that node, the cluster reported a lost commit and served nothing, although its data was intact. It served again after a restart without that node's directory.

**Cause.** That node's copy has a member that the current metadata lacks, which is the proof of a loss.

**Why it is open.** Each history has commits that the other lacks, and no node can tell which one the operator means to keep. Ignoring such a copy would bring back [`repairs10-5`](images-that-added-a-node-never-stopped.md).

**Test.** `LostMemberTest.nodeThatTheImagesHaveAddedDoesNotStopTheCurrentDisks` is expected to fail.

**Closed** by [the restart epoch](../restart-epoch.md), which replaces the mechanism above.
