# A referenced partitioned table could not be detached

`clients9-4`, found by a tester of the clients.

**Symptom.** On PostgreSQL 18, `table detach` stayed pending for a partitioned table that a foreign key references, if `--alter` had added its default partition. Nobody could write the table.

**Cause.** The foreign key depends on each partition, so the undo's `DROP TABLE` failed.

**Fix.** The undo detaches the partition first. It is derived from the recorded statement, so a detachment that is pending since 0.6.0 ends too.

**Tests.** `AlterationsTest.defaultPartitionOfAReferencedTableIsDropped`.
