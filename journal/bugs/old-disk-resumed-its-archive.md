# A cluster on an old disk resumed its archive

`archive6-9`, found by a tester of the archive.

**Symptom.** A node on an old image wrote more than its log keeps. Its archive then continued as `current`, and retention deleted the only copy of the lost commits.

**Cause.** A replica that had discarded a chain's last entry compared nothing, and the chain ended as an ordinary gap.

**Fix.** The metadata shard records each point's number before its publication (B9). An unconfirmed chain ends as a gap only if the latest point is recorded, and otherwise diverges. A cluster that has never
had an archive refuses a location that has points of its history. Points from before cluster version 7 have no record, so only the logs can contradict them.

**Test.** `ArchiveTest.oldDiskWhoseLogIsDiscardedDoesNotContinueTheArchive`.

**Cost.** One write to the metadata shard for each point, in a new keyspace.
