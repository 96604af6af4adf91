# A promoted standby that lacked a release dropped the table

The remainder of [`postgres-5`](postgres-ddl-before-the-fence-check.md), found by a tester of PostgreSQL.

**How it showed.** A table was released with `DROP TRIGGER` and `table drop`. A standby without the first was promoted, and the drop deleted the table there.

**Cause.** `DROP TRIGGER` moved no fence, so the standby looked intact. The drop decided by the guard that it found when it was applied.

**Fix.** A shard moves its fence when its inspection finds a changed or released table. The rehearsal of a drop commits a record, and a drop without that record only releases its table.
A standby that has the record also has every earlier `DROP TRIGGER`.

**Tests.** `PostgresClusterTest.databaseThatLacksAReleaseIsDetected`, `PostgresDatabaseTest.standbyThatIsPromotedAfterTheRehearsalOfAReleaseKeepsTheTable`.

**Cost.** One more commit for each drop. A standby that lacks the record of an ordinary drop keeps the table, unguarded.

**Left.** If the primary dies after `DROP TRIGGER`, but before both the next inspection and `table drop`, no node has seen the release. A later `table drop` is then an ordinary one. `releaseThatAFailoverUndoesBeforeAnyInspectionKeepsTheTable` shows it, and was expected to fail.

No fix can serve that case. Take two histories with the same failover and the same later `table drop`: in one, `DROP TRIGGER` ran on the lost primary after the last call of any node, and in the other it never ran.
The standby, every node's state and the request are identical in both, yet the first must keep the table and the second must delete it. More frequent inspections only shorten the window.
Keeping every table that predates a promotion would end the loss, but after one failover `table drop` would delete nothing, and a creation under the same name would fail.
Only a release that is itself a request to Twofold could differ, and programs that follow the released procedure would not send it. With synchronous replication, an acknowledged `DROP TRIGGER` is on the standby.

**Later.** `table detach` replaced the release of a table, and the tests above that no longer exist [were replaced](../detach.md#replaced-tests).
