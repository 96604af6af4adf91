# A translated no-space error, or a quota error, stopped the node

**Name:** `recheck-lineage-5`. **Found by** the tester of [the fixes for full disks](node-did-not-recover-from-a-full-disk.md).

**Symptom.** With `LANGUAGE=de`, a node exited with 70 when no inode was free, and with 1 when it started on a full disk.

**Cause.** Error messages were compared with the English text of `ENOSPC`. The check for a missing database file had the same defect, and `EDQUOT` was not handled.

**Fix.** Neither the JDK nor RocksJava exposes the error number, only its `strerror` text. `Errno` therefore calls `strerror` with each number in the same
process, and compares with the result. `EDQUOT` counts as a full disk. RocksDB resumes by itself only after `ENOSPC`, so after a quota error the replica stops,
awaits the sync of its log and reopens its database.

**Tests.** `NoSpaceErrorTest`, `RocksFullDiskTest.quotaErrorOfAnOpenDatabaseRequiresReopening` and `FullDiskTest.replicaReopensItsDatabaseAfterAQuotaError`.

**Cost.** A replica whose database hits a quota serves nothing, not even deletions, until the reopening succeeds.
