# A vouch revived replicas that had moved away

**Name:** `recheck-lineage-6`. **Found by** a tester of the fixes for outdated directories.

**Symptom.** With `replicas: 1`, the operator vouched for a copy from before two shards had moved to another node. A shard of that intact node lost its leader,
its next start was refused as an older copy, and no collection could be created.

**Causes.** The vouch reached every replica on the disk, so the obsolete ones committed in higher terms. And the metadata shard continued from a version
below that of the nodes' copies, which ignore lower versions.

**Fix.** A vouch skips a replica that the newest metadata places elsewhere. The metadata shard's leader stores its node's copy if that is newer than its own value.
That was [unsafe once the metadata had changed since the vouch](discarded-metadata-returns-after-a-vouch.md).

**Test.** `OutdatedDirectoryTest.vouchForAnOlderCopyPreservesLaterMovesAndMetadata`.

**Cost.** None. A vouch still accepts the loss of whatever only silent nodes know, which includes moves.

**Later.** `cluster recover` replaced `cluster vouch`, and the tests of a vouch [were replaced](../cluster-recover.md#replaced-tests-and-scripts).
