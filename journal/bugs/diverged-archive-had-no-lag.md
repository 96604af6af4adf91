# A diverged archive reported a lag of 0

`archive6-10`, found by a tester of the archive.

**Symptom.** `twofold_archive_lag_seconds` was 0 after a divergence, so no alert fired. It also restarted from 0 on a new leader that could not read the store, whose state was `starting`.

**Cause.** Only a running driver supplied the gauge, and only from the store.

**Fix.** The gauge of a diverged archive is the age of its latest point. A new leader starts from the time in the metadata shard's record (B9).

**Tests.** `ArchiveTest.oldDiskWhoseLogIsDiscardedDoesNotContinueTheArchive`, `newLeaderThatCannotReadTheStoreKnowsTheLag`.

**On real processes.** The tester's script demanded a healthy cluster after the divergence, which [now stops it](cluster-served-after-its-archive-diverged.md). Without that demand it reads a lag of 0 from 0.6.0, and of 47 s from `1dbd3c6e`.

**Cost.** None.
