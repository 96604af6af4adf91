# A salvage listed no shard of a lost member

**Name:** `last10-1`. **Found by** a tester of the stop for [a lost member](images-of-all-founders-served-beside-a-later-member.md).

**Symptom.** After that stop, a salvage continued from the images and listed a loss only for the metadata shard. The backup lacked commits that the member's logs still had.

**Cause.** The images had elected leaders in higher terms, so their logs counted as the newest and reached every recorded position.

**Fix.** If the metadata shard has lost a version, `RecoveryCheck` also lists each shard whose newest log has a voter that the shard has left and lacks one of its replicas. The text names the nodes whose directories to keep. This never turns a recovery without losses into a salvage.

**Test.** `LostMemberTest.salvageListsTheShardsThatHadMovedToTheMember`.

**What remains.** The backup still comes from the images. A shard that has not moved is not listed, since no surviving log has its later commits.
