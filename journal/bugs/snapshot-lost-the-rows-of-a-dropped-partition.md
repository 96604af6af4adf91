# A snapshot or backup lost the rows of a dropped partition

`postgres6-8`, found by a tester of the PostgreSQL connector.

**Symptom.** With 17 tables, a partition was dropped during a backup. The backup exited with 0, and had 10 of 20 rows.

**Cause.** A snapshot of over 16 tables locks a table only while it reads, and then compared only the parent's file, which a partitioned table lacks. PostgreSQL plans with the current partitions.

**Fix.** `SnapshotLocks` compares the snapshot's partitions and their files with the current ones. A difference ends the snapshot.

**Tests.** `SnapshotOutsideChangeTest.changeOfAPartitionEndsTheSnapshot`.

**Cost.** With over 16 tables, a backup fails if a partition is added or removed before its table has been read. The table stops then anyway.
