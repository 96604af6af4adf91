# A node founded an empty cluster after a failed restore

`operator7-8`, found by a tester of the operator's tools.

**Symptom.** `restore --archive --config` failed on a damaged point. The node then started, and served an empty cluster.

**Cause.** The command marked the directory only after it had chosen a point, so the founding request of `init` still applied. A backup that could not be opened had the same effect.

**Fix.** Both restores first withdraw that request, and one from an archive marks the directory too.

**Test.** `ArchiveCommandsTest.nodeFoundsNoEmptyClusterAfterItsRestoreFoundNoSource`.

**Cost.** To start empty after a failed restore, delete the data directory and run `cluster found`.
