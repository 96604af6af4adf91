# Adding a lost member again deleted its replicas

**Name:** `repairs10-1`. **Found by** a tester of the fix for [`last9-1`](images-of-all-founders-served-beside-a-later-member.md).

**Symptom.** Images of all founders passed the metadata version of a later member, and stopped when it returned. After `cluster add` of that node they served their old data, and it deleted the only replicas with the later commits. A pause of that node ended the stop too.

**Cause.** In this order of versions, the member's copy only triggered a notice. The metadata shard still accepted proposals, and the notice ended 3 s after the last copy. Once the images listed the member, it adopted their placement.

**Fix.**

- A node keeps that copy in memory, and repeats the notice while its own lacks the member. A warning names the member. As the metadata shard's leader it ignores proposals, so `cluster add` times out.
- A node adopts no version that takes a replica from it and lacks a change of its own `ChangeLog`. So it deletes nothing even if the images added it before its return.

**Why no healthy cluster stops.** The first part has the trigger of `last9-1`, and only lasts longer. The second sends no notice, and a log either lists each change of an ancestor or has raised `forgottenVersion` to it.

**Rejected.** Storing the copy: one contact with a node of a copied cluster would stop the original for good.

**Tests.** In `LostMemberTest`: `addingTheMemberAgainResumesNoImage`, `imagesStayStoppedWhileTheMemberIsDown`, `stopForAnOlderCopyNamesTheMemberAndEndsWithARestartWithoutIt` and `memberThatTheImagesAddBeforeItsReturnKeepsItsReplicas`. `ChangeLogTest.logLacksNoChangeOfAnAncestorWhateverItHasEvicted`.
The script passes with `cluster add` and with the pause. The 1,000 seeds from 1020000001 pass, as do the 1,000 from 1020100001 with the fix for [`repairs10-5`](images-that-added-a-node-never-stopped.md).

**Cost.** A cluster that a node of its copy has stopped needs a restart, besides the stop of that node.

**What remains.**

| Case | Effect | Test in `LostMemberTest` |
|---|---|---|
| All images restart while the member is down. | They serve until it returns. | `stopForAnOlderCopyNamesTheMemberAndEndsWithARestartWithoutIt` shows it, as the price of a stop that can be ended |
| The images add the member before it returns. | They report no loss, and try to move shards to it. After 256 further changes their log no longer shows the lack, and it deletes its replicas. | `imagesThatAddTheMemberBeforeItsReturnStop`, expected to fail |
| `cluster recover --salvage` runs during this stop. | It does not ask the member, finds no loss, and the stop continues. | `imagesThatPassedTheVersionOfTheMemberCanBeSalvaged`, expected to fail |

**Closed** by [the restart epoch](../restart-epoch.md), which replaces the mechanism above.
