# `SET EXPRESSION` rewrote an attached table unnoticed

`postgres6-2`, found by a tester of the PostgreSQL connector.

**Symptom.** After `ALTER TABLE ... SET EXPRESSION` on a stored generated column, one transaction read the old value by a get and the new one by a scan, and a duplicate committed under a unique index.

**Cause.** The rewrite fires no trigger, and the recorded signatures had no expression.

**Fix.** The guard's comment records a hash of its *details*: the OIDs of the expressions, in partitions too, and the versions of the partitions' row triggers. Every read compares it. The acceptance waits until no unflushed or prepared row has an old generated value, unless the columns have changed too. The stored signatures are unchanged, and no column was added, so 0.6.0 runs beside this release and after a rollback. The comment names the version of its guard, so one that 0.6.0 has outdated is written again and stops nothing.

**Tests.** `OutsideDefinitionTest`: `newExpressionOfAGeneratedColumnStopsTheTable` on PostgreSQL 17 or later, `replacedRecordOfAnExpressionStopsTheTable` and `newExpressionIsAcceptedOnlyWithoutUnflushedRows`.

**Cost.** Two more lookups in system catalogs for each statement that reads rows, and more for a table with details.

**Remaining limit.** A change from before the upgrade leaves no evidence. The changelog says to detach and attach such a table, which rebuilds its indexes.
