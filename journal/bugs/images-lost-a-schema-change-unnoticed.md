# Images of the metadata shard lose a schema change unnoticed

**Found by** a developer, from [a lead](../leads/core.md), in the simulator. Open.

**Symptom.** All coordinator nodes start on images from before a collection was created, with no transaction since. The store nodes keep running. The cluster serves without a warning, although members have reached the images. The catalog lacks the collection, and the next schema change fails with EXPIRED.

**Cause.** No other shard records a position of the metadata shard. Its leader adopts the store nodes' newer copy, and compares only the members with its register.

**Not tried.** Stopping when the register lacks a change of a copy, which `ChangeLog.lacksChangeOf` can tell. An isolated copy of the cluster that has changed any schema or setting could then stop its original for good, which is worse. [The comparison of versions](images-of-all-founders-served-beside-a-later-member.md) was rejected for the same reason.

**Test.** `LostMemberTest.imagesThatLackOnlyASchemaChangeStop`, expected to fail.

**Closed** by [the restart epoch](../restart-epoch.md), which replaces the mechanism above.
