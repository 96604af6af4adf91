# A dropped row trigger stayed missing after a move with `pg_dump`

**Found** as a lead by reading, and reproduced by a developer.

**Symptom.** `twofold_guard_write` or `twofold_guard_delete` was dropped or disabled while the cluster was stopped, and the database was then moved with `pg_dump`.
The table was served without that trigger and without a warning. Without the move it is reported as changed.

**Cause.** A restore gives every trigger a new version, so `ClusterTables.recordGuardVersions` records the guards again. It required only the statement trigger.

**Fix.** A table with fewer enabled row triggers than its recorded guard version lists is recorded as changed. `table attach` accepts its rows and installs the triggers.

**Test.** `PostgresClusterTest.tableThatLostItsGuardBeforeADumpIsServedOnlyAfterAnAttachment`.

**Cost.** None. A trigger that was dropped and created again before the dump cannot be detected.
