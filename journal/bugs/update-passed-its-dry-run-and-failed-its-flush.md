# An update passed its dry run and failed every flush

`postgres6-6`, found by a tester of the PostgreSQL connector.

**Symptom.** On a table with a trigger and a B-tree on two strings, an update committed, and its flush failed with `index row size 2896 exceeds ...`.

**Cause.** The dry run's `UPDATE` took the other string from the heap, compressed. A flush sets every column afresh.

**Fix.** `SqlDryRun` ends each such update with an insertion in the flush's form. A row that 0.6.0 has committed so [can be replaced](one-rejected-row-stopped-its-shard.md).

**Tests.** `RejectedFlushTest.updateIsTriedAsItsFlushWritesIt`.

**Cost.** Five more statements for an update of a table with a trigger, its savepoint included. The time was not measured.
