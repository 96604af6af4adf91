# A copy of a cluster made the archive's later points unrestorable

`archive6-8`, found by a tester of the archive.

**Symptom.** An original and its copy uploaded to the same chains. One became `diverged`. The other was `current`, but its points failed to restore.

**Cause.** Only points were written conditionally, and `LogReader` applied the first segment that overlapped its position.

**Fix.** Segments are written conditionally, and a writer that finds another history under its name has diverged. The reader chooses segments backwards from the point, by their digests, which also repairs
archives of 0.6.0 whose segments were not overwritten. It applies a segment only once the next one has confirmed its digest, since a resumed restore could not check it. A writer adds a base to a stored chain only after it has published a point.

**Tests.** `ArchiveTest.segmentsOfAnotherHistoryBesideThoseOfAPointAreIgnored`, `segmentOfAnotherHistoryIsRefusedBeforeItIsApplied`.

**Cost.** One more segment in memory, for an upload and for a restore. A missing segment is no longer replaced by one that happens to overlap it.
