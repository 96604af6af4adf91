# Writes through a parent or by a subscription bypassed the guard of a partitioned table

`postgres6-4` and `clients7-9`, found by a tester of the PostgreSQL connector and a tester of the clients and connectors.

**Symptom.** While the cluster was stopped, an attached partitioned table became a partition of another table and was written through it, or a subscription wrote it. The changed rows were served.

**Cause.** Its partitions had only the statement trigger, which fires for neither.

**Fix.** Each partition gets a row trigger that always fires, with a condition that skips flushes. Its version is part of the [guard's details](set-expression-went-unnoticed.md). A row shard's leader adds it to the tables of 0.6.0 while they serve. That release ignores the trigger, and removes it at a detachment.

**Tests.** `OutsideDefinitionTest`: `partitionsRejectWritesThroughAParentAndOfAReplica`, `guardOfRelease6IsCompletedWhileItsTableServes`.

**Cost.** A flush evaluates that condition for each row of a partitioned table. The time was not measured.
