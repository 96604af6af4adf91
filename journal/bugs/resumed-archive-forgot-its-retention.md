# An archive that resumed after another location forgot its retention

`archive6-4`, found by a tester of the archive.

**Symptom.** An archive with 90d resumed with 14d, or with 2s and no change token, and its points were deleted. A `diverged` one could be resumed in the same way.

**Cause.** The metadata remembered only the last archive, by URL and id.

**Fix.** It keeps the retention and mode of each former archive by id, whatever the path. An archive with points that 0.6.0 has already forgotten resumes only with an explicit retention and a token.
Storing the retention in the archive was rejected: a full store could not take a shorter one.

**Tests.** `ArchiveTest.archiveKeepsItsRetentionWhileAnotherOneIsUsed`, `oldDiskWhoseLogIsDiscardedDoesNotContinueTheArchive`.

**Cost.** One entry among the metadata's settings for each former archive.
