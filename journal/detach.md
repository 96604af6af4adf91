# Detaching, and which tables are trusted

## Problem

A table was released by hand: `DROP TRIGGER`, then `table drop`. The intention was recorded only in PostgreSQL, so a standby that lacked it turned the drop into a deletion.
Two sets of table ids, stored among the fences, patched parts of that. The same steps deleted a collection, and left a table's sequences behind its keys.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where the intention is stored | In the catalog, for ever: about 10 bytes for each detachment | "Keep the table unless this database has had a dry run of the drop", as before. It is safe, but a promoted standby then kept a dropped table, which blocked its name. The first test with a real standby failed on that. |
| Who refuses writes | Coordinators, by the minimum catalog version, as for any schema change | Participants: one mechanism for rows and another for documents |
| How the flush is confirmed | A call to each leader, answered after a quorum has confirmed it | Heartbeats, which a replaced leader also sends |
| A standby that lacks the guards' removal | It is repeated, as any lost DDL. Each shard advances its fence after it. | Moving all fences in the removal's transaction: a fence may take only a number that its own shard has logged. |
| The feed's entry | `table.drop`, as a release gave | A new kind, which released clients cannot decode |
| A detachment that cannot flush | It waits and names the cause. An attachment cancels it. | A timeout that discards commits |
| `_twofold` in detached documents | Removed | Kept. A document's shard depends on its collection's id, so after a new attachment its version would belong to another shard. |

## Guards

- A dump can be edited, so a moved table counts as changed. That replaced the checks of which triggers a dump had kept.
- The record has the OID of the table's publication entry, so leaving the publication for a moment is detected. Restoring the publication unasked is gone.
  A table that an earlier release left outside is trusted while `relfilenode` equals its OID, since `SET UNLOGGED` rewrites it.
- A guard function that was edited under an earlier release stops its tables at the upgrade. Before, they stopped at some later schema change. Recording them as intact instead would have accepted any write that the edit had let through.
- A moved table with a prepared add of 0.3.0 or earlier could not be attached: the shard waited for the row, and the attachment for the shard. The fixtures found that. Now only that read waits.
- The prefixes in `guard_version` became `guard_state`. The released tables became `is_released`, which only the migration sets.

`ClusterTables` (614 lines) and `PostgresDatabase` (562) are now those two, `TableChanges`, `ChangeDryRun`, `TableAttachment`, `RowCalls`, `SqlFailures` and the package `migration`, each under 330 lines.

## Replaced tests

| Before | Now |
|---|---|
| Three tests of a standby that lacks a release, one an expected failure; the reproduction `postgres-5 --standby` | `DetachTableTest.standbyThatLacks...`; `dropThatIsPendingAtTheMigrationFromFormat3NeedsItsDryRun` |
| Three tests `drop...KeepsTheReleasedTable` | `tableOfAnUnrecordedAttachmentIsNotDroppedButDetached`; `tableThatWasReleasedUnderFormat3IsNeverDeleted`. A table that loses its trigger after the upgrade, and is attached again, can be dropped. |
| `guardPublicationIsRestored`; `lockedTableIsServedUntilItsGuardPublicationIsRestored` | `tableThatLeftTheGuardPublicationIsRefusedUntilItIsAttached`; `migrationAddsOnlyATableThatWasNeverRewrittenToThePublication` |
| A dump is served at once, also in the reproduction `postgres-9` and in `PostgresCompatibilityTest`, whose fixtures are dumps | It is refused, and served after `table attach --all`. |
| `olderDatabaseIsNeitherServedNorWritten`; `dropIsNotRepeatedOnAnOlderDatabase` | The same, past the replay window |
