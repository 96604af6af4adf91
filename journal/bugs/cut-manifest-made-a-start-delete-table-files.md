# A MANIFEST without its end made a start delete table files

`repairs7-4`, found by a tester of the fixes of repairs.

**Symptom.** The last records of an only replica's MANIFEST were zeroed or cut off. Its start deleted two of three intact table files.

**Cause.** RocksDB deletes the files that the MANIFEST does not list. Only the log shows that this state is too old, and it is compared after the opening.

**Fix.** `UnlistedFiles` links the table files before each opening, and keeps the links of those that it deleted. They go once the log continues the checkpoint, or the replica has recovered.

**Rejected.** Opening read-only first: it would open every table file twice at each start.

**Tests.** `RocksExportTest.tableThatACutManifestOmitsIsKeptUntilItIsReleased`.

**Cost.** One link and unlink for each table file at each opening. The node keeps running, with that shard waiting for its checkpoint.
