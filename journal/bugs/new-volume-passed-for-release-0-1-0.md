# A new volume passed for release 0.1.0

**Symptom.** A node whose `log/` or `checkpoints/` held the `lost+found` of `mkfs.ext4` never joined.

**Cause.** `LegacyDirectory` took any entry there for data without a cluster identity, and the node stored that guess.

**Fix.** No listing includes `lost+found`, and hidden entries do not count. Counting only the names of segments and shards was tried first, but a directory that has lost those must not pass for a new one.

**Test.** `SystemDiskTest.probeLeavesNoFileAndListingOmitsLostAndFound`.
