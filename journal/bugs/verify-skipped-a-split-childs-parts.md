# `archive verify` skipped the parts of a split's child

`archive6-13`, found by a tester of the archive.

**Symptom.** A part of a new shard was missing. `archive verify` passed, and the restore failed.

**Cause.** The set of checked parts lacked the shard. A child's first points use its parent's base, and its own files are hard links with the same keys and checksums.

**Fix.** The set has the shard and the part.

**Test.** `ArchiveTest.verificationReadsThePartsOfANewShardThatEqualThoseOfItsParent`.

**Cost.** A verification reads those parts.
