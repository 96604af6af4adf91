# A crash emptied an unlogged table while the cluster was stopped

The remainder of [`connectors-3`](writes-that-bypassed-the-postgres-guard.md), found by a tester of connectors.

**How it showed.** After `SET UNLOGGED`, a crash and `SET LOGGED`, the empty table was served without a warning.

**Cause.** Only a running cluster inspects its tables.

**Fix.** Each managed table is in a publication that publishes nothing, and PostgreSQL refuses to make such a table unlogged. The inspection remains for an owner who removes it from the publication.

**Rejected.** Recording `relfilenode`: `VACUUM FULL` and `CLUSTER` change it too, and would stop the table.

**Test.** `ForeignChangesTest.postgresRefusesToMakeATableUnloggedWhileTheNodesAreStopped`.

**Cost.** One publication for each cluster. A role that has lost `CREATE` on the database before its upgrade gets none.
