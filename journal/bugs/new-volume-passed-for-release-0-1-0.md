# A new volume passed for release 0.1.0

**Symptom.** A node whose `log/` or `checkpoints/` held the `lost+found` of `mkfs.ext4` never joined.

**Cause.** `LegacyDirectory` took any entry there for data without a cluster identity, and the node stored that guess.

**Fix.** It counts only the names that 0.1.0 wrote, and no listing includes `lost+found`, which only root may read.

**Test.** `SystemDiskTest.probeLeavesNoFileAndListingOmitsLostAndFound`.
