# The archive's backlog filled the disk

`archive6-12`, found by a tester of the archive.

**Symptom.** During an outage of the store, writes got OVERLOADED until the backlog was dropped.

**Cause.** A node dropped it only once it was full.

**Fix.** It drops a backlog that has not advanced for 5 s one `disk_reserve` earlier. An archive that makes progress keeps its log, so that a node near that level gets no gap after each checkpoint.

**Test.** `ArchiveTest.backlogIsDroppedBeforeTheDiskIsFull`.

**Cost.** The gap comes that much earlier.
