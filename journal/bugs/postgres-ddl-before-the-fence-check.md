# DDL and service before the fence check in PostgreSQL

`postgres-5` and `postgres-2`, found by a tester of PostgreSQL.

**How it showed.** Nodes on an older image dropped a newer table with 100 committed rows once two collections were created. A released table was dropped on a promoted standby.
If a schema change followed the image, the nodes served stale dirty rows and acknowledged writes, and `status` named no problem.

**Cause.** Every call of a shard, and the coordinator of a schema change, applied its catalog if the version number was higher, before any fence was read.
A lower number counted as a passing condition and hid the fence. A shard served until a check failed, not from when one passed.

**Fix.** Only `RowDatabase.applyCatalog` commits a catalog's DDL. A shard leader calls it, and it checks that shard's fence in the same transaction. It also refuses a catalog that never had a recorded table's id.
The coordinator waits for the version. A version mismatch carries the fence, which is checked first. At the start of a term every table is in `PendingTables`, so requests wait for the first check.
A shard moves its fence when its catalog changes and again when the database has applied it. With only the first, a recovery to just before a `DROP TABLE` would look intact.

**Tests.** `PostgresClusterTest`: `olderCopyOfTheClusterDropsNoNewerTable`, `olderCopyOfTheClusterStopsAlthoughTheDatabaseHasANewerCatalog`, `dropIsNotRepeatedOnAnOlderDatabase`.

**Cost.** A schema change waits for a leader's next 100 ms tick, or 3 s if no leader can apply it. A new leader's first requests wait for one read of the database. Under load on nine nodes sharing four cores, 24 added columns took 0.12 to 0.35 s each, and none of 21,271 transactions was refused, although two row nodes were killed.

**Left.** [A later fix](released-table-dropped-on-a-standby.md) covers a standby that lacks only a release. `table attach` [relies on the leaders' latest checks](overlapping-attachments.md).
