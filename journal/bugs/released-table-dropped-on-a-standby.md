# A promoted standby that lacked a release dropped the table

The remainder of [`postgres-5`](postgres-ddl-before-the-fence-check.md), found by a tester of PostgreSQL.

**How it showed.** A table was released with `DROP TRIGGER` and `table drop`. A standby without the first was promoted, and the drop deleted the table there.

**Cause.** `DROP TRIGGER` moved no fence, so the standby looked intact. The drop decided by the guard that it found when it was applied.

**Fix.** A shard moves its fence when its inspection finds a changed or released table. The rehearsal of a drop commits a record, and a drop without that record only releases its table.
A standby that has the record also has every earlier `DROP TRIGGER`.

**Tests.** `PostgresClusterTest.databaseThatLacksAReleaseIsDetected`, `PostgresDatabaseTest.standbyThatIsPromotedAfterTheRehearsalOfAReleaseKeepsTheTable`.

**Cost.** One more commit for each drop. A standby that lacks the record of an ordinary drop keeps the table, unguarded.

**Left.** If the primary dies after `DROP TRIGGER`, but before both the next inspection and `table drop`, no node has seen the release. A later `table drop` is then an ordinary one. `releaseThatAFailoverUndoesBeforeAnyInspectionKeepsTheTable` shows it, and is expected to fail.
