# A missing guard publication was never restored

`recheck-postgres-4`, found by a tester of the PostgreSQL fixes.

**How it showed.** After a move with `pg_dump -n`, which omits publications, [a crash could again empty an unlogged table](unlogged-table-emptied-while-stopped.md) unnoticed.

**Cause.** A table joined the publication only when its triggers were installed.

**Fix.** The inspection looks for unchanged tables that the publication lacks and that the role may add. They are added in the background, with a lock timeout of 100 ms.

**Tests.** `ForeignChangesTest`: `guardPublicationIsRestored` and `lockedTableIsServedUntilItsGuardPublicationIsRestored`.

**Cost.** One more query for each inspection; not measured.

**Left.** A table has no such protection until a cluster has run on the moved database, or while the role may not create the publication.
`tableThatACrashEmptiedWithoutItsGuardPublicationIsRefused` showed it, and passes since a moved table is refused until it is attached.

**Later.** `table detach` replaced the release of a table, and the tests above that no longer exist [were replaced](../detach.md#replaced-tests).
