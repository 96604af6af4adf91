# The move of an only replica left a gap in the archive

A lead of a tester of the operator's tools, shown in the simulator.

**Symptom.** With `replicas: 1`, a move gave each shard a new chain, and no point followed until its base was uploaded.

**Cause.** The new replica had no log before its snapshot, and the old one was deleted before the next upload.

**Fix.** While an archive runs, a move that keeps none of the old replicas completes two point intervals later.

**Test.** `ArchiveTest.archiveContinuesWhileAllReplicasMove`, with one replica.

**Cost.** Such a move takes 4 s longer. An archive that is behind still gets a gap.
