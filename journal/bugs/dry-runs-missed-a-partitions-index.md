# Dry runs missed a partition's new index

`postgres6-10`, found by a tester of the PostgreSQL connector.

**Symptom.** A partition got an index on a column with a `CHECK`. A value of 3.2 KB then committed, and failed every flush.

**Cause.** The inspection accepted a dry run in place of the index's limit, but the copy has only the parent's indexes.

**Fix.** A dry run replaces that limit only for an index of the parent. Otherwise the table refuses writes, and `status` names the index.

**Tests.** `RejectedFlushTest.newIndexOfOnePartitionStopsTheWrites`.
