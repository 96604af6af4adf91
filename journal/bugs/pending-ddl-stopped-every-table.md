# DDL that failed after its rehearsal stopped every table

`postgres-3` and `postgres-1`, found by a tester of PostgreSQL. A tester of the core found `core-9`, the same race between two creations in one cluster; its script passes with this fix.

**How it showed.** Two clusters created the same table at once; the loser then refused all tables for good, and could not drop it. A reader that started between a rehearsal and its DDL stopped all tables until it ended.

**Cause.** Every read and flush first applied the whole catalog, and so did the rehearsal of the repairing drop.

**Fix.** The DDL runs on its own worker, each table's in a savepoint. A table whose record differs from the catalog is pending, and is retried. Each statement checks the recorded id and column names of its own tables,
so the version can advance past a failure without confusing columns. A shard holds a pending table's requests for 2 s, then refuses them, and keeps its dirty rows. A rehearsal covers only the tables that it changes.
A name whose drop is pending can be neither adopted nor attached: the first would bring the old rows back, and the second would let the drop destroy a released table.

**Tests.** `PostgresClusterTest`: `creationThatFailsAfterItsDryRunBlocksOnlyItsTableAndCanBeDropped`, `readerThatStartsAfterTheDryRunBlocksOnlyTheAlteredTable`, `tableWhoseDropIsPendingIsNeitherAdoptedNorAttached`.

**Cost.** One more index lookup in each read and flush. While DDL waits for a lock, each retry delays other programs' reads of that table by up to 1.5 s.

**Left.** Both racing creations still return success, since both catalogs have the table. A backup [waits for two minutes](backup-failed-on-a-delay-that-would-pass.md) while a creation or an alteration is pending.
