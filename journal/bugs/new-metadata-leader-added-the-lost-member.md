# A new metadata leader added the lost member again

**Name:** `last10-2`. **Found by** a tester of the fix for [`repairs10-1`](adding-a-lost-member-deleted-its-replicas.md), which missed this case.

**Symptom.** Images had stopped for a lost member, and `cluster add` of that member was waiting. After a restart of the metadata shard's leader the command succeeded, and all nodes served the old data without a warning.

**Cause.** The flag that ignored proposals belonged to one leader's term, and was set at the next heartbeat. The client's retry reached the new leader first.

**Fix.** The flag is gone. Before each proposal the leader compares the register with its node's copy and the divergent copy. In a healthy cluster only a deposed leader lacks a member of a copy, and it could commit nothing anyway.

**Test.** `LostMemberTest.newMetadataLeaderIgnoresTheRetriedAddition`.

**Cost.** One comparison of the member lists for each proposal.

**What remains.** The divergent copy is not stored. A node that restarts and leads before the member's copy reaches it still accepts the addition, as after any restart without that member.
