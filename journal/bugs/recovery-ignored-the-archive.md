# `cluster recover` ignored an archive that showed a loss

`operator7-1` and `operator7-2`, found by a tester of the operator's tools.

**Symptom.** Two old images recovered without 20 archived commits, if they predated an earlier recovery, or had been taken while the archive was stopped.

**Cause.** The check read only an archive that the old metadata called running, and only a point of the old epoch.

**Fix.** It reads the last archive unless that has diverged, and compares its latest point whatever the epoch. If it cannot read the archive, the command and the status say so.

**Tests.** `ArchiveTest.recoveryOfOldImagesIsRefusedByTheArchive`, `recoveryThatCannotReadTheArchiveSaysSo`.

**Cost.** A recovery waits for a stopped archive's store too, up to its deadline.
