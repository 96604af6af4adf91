# Administration stopped a PostgreSQL cluster, or kept one from starting

`postgres-9`, found by a tester of PostgreSQL, and `recheck-formats-1`, found by a tester of formats.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a move with `pg_dump`, every table was refused as changed | A restore was recognized by one transaction id, and new servers assign the same ids | The record also has a table's OID and the server's identifier | `PostgresClusterTest.databaseThatWasRestoredWithItsOriginalTransactionIdIsServed` |
| The same after a grant on the guard's function | The guard's version had the `xmin` of the `pg_proc` row, which holds the privileges | It has that of the function's `pg_depend` row, which a replacement rewrites and a grant does not | `ForeignChangesTest.grantOnAllFunctionsLeavesTablesReadable` |
| A second cluster with its own role did not start | The first role owns `twofold_internal` | Such a role gets a schema of its own | `PostgresDatabaseTest.clustersWithDifferentRolesShareADatabase` |
| A `VACUUM` of one table during an upgrade from 0.2.0 stopped all tables | One transaction replaced every guard | An outdated guard is a pending change of its table. A restore or a change of owner replaces no guard | `ForeignChangesTest.migrationFromFormat1DelaysOnlyALockedTable` |

**Rejected.** A hash of the function's source would miss a function that was replaced and put back, which `updateUnderATemporarilyReplacedFunctionIsDetected` checks.
Granting the schema to all roles would let each change the others' fences, and the first run code in their flushes.

**Cost.** One more lookup in the system catalogs for each read; not measured. The records of 0.3.0 are converted at the first start.

**Later.** A restored dump is refused until it is attached, and the test is now `databaseThatWasRestoredWithItsOriginalTransactionIdNeedsAnAttachment`.
