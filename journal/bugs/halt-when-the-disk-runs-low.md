# A node halted when its disk ran low

**Name:** `operator-7`. **Found by** a tester of the operator's tools.

**Symptom.** With about 1 GB free, a node exited with `cannot write or sync log/...wal`, caused by a `NoSuchFileException`.
Nodes with equal disks crossed the threshold together.

**Cause.** `SystemDisk.openLog` kept the `FileStore` of the segment that it had opened last, and a `FileStore` runs `statvfs` on
the path that it was created for. That segment is the newest spare, which is the first that a low disk deletes.

**Fix.** The store is that of the log's directory. The two other calls of `Files.getFileStore` already name directories. It costs nothing.

**Test.** `SystemDiskTest.usableBytesAreKnownAfterTheNewestLogFileIsDeleted` failed with the same exception.
