# Images that had added a node never stopped

**Name:** `repairs10-5`. **Found by** a tester of the fix for [`last9-1`](images-of-all-founders-served-beside-a-later-member.md), which missed this case.

**Symptom.** Images of all founders added a replacement for a later member. When that member returned with a higher metadata version, they kept serving their old data, without a warning.

**Cause.** Each copy lacked a member of the other. The images refused to adopt the newer one, so their leader never compared it with the shard, and only a copy that was no newer caused a notice.

**Fix.** Such a copy causes [the same stop](adding-a-lost-member-deleted-its-replicas.md), through the nodes on which it places the metadata shard. Within one history no two versions each lack a member of the other.

**Test.** `LostMemberTest.imagesThatHaveAddedAnotherNodeStopForAMemberWithAHigherVersion`.

**Cost.** If a cluster and a copy of it have each added a node, a contact between them can stop both until they restart apart. A node that the images have added also [stops the current disks](node-added-by-images-stops-the-current-disks.md) if it still runs when they return.
