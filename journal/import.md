# An import that is invisible until it is published

## The problem

Release 0.4.0 wrote an export as ordinary transactions under a lock that recognized them by their ids. Three faults followed:

- The feed and backups had each batch, and so half of an exported transaction. A test for the feed was expected to fail.
- A client could pass the lock, with a copied batch id or with an id that quoted an error message.
- An export could be merged into stores with data. The command then had to guess whether it was older than that data, from outcomes, key hashes and run ids.
  Most of the files `bugs/import-*` are wrong guesses.

## The design

An export goes only into empty stores, which leaves nothing to guess. R55 states the rest. These were the choices:

| Question | Rejected | Chosen |
|---|---|---|
| Hiding the records | Hidden tables, renamed at the end. An attached PostgreSQL table would lose its indexes and grants. | A lock on the real stores, and a filter in the feed and in backups |
| Emptying them | A drop and a new id take constant time, but lose the same objects. | Deletions under the lock, page by page from a snapshot. MongoDB has no locking scan. |
| Hiding the outcomes | Writing each twice, as pending and then final. The second pass is not atomic, and an abort needs a third. | One write with the import's token, which a lookup resolves against the catalog. An end is final, so a stale catalog only answers UNKNOWN for longer. |
| A token that the catalog lacks | Treating it as published would let the catalog forget imports, but fails open. | It is pending. Each import keeps about 20 bytes, and a backup strips the tokens. |
| Several imports at once | The abort of one would release the ids that both have. | One at a time |

The first sketch had three phases and ended the lock in one change. That is wrong: a node with the new catalog admits a client's write while another shard still commits a delayed batch, or a
delayed deletion, under the old one. PUBLISHING and EMPTIED exist only so that every shard refuses batches before the lock ends. PUBLISHING also gives the export's expiry watermark
a moment at which it can rise without ever being taken back. With the waits between the phases and the check of a delayed `Begin` removed, four of the five cases of `ImportPhaseTest` fail.
The fifth still passes, presumably because the abort's snapshot needs one catalog version on all shards.

A lock of 0.4.0 cannot be treated like a new one, since its stores may hold clients' records. So backups keep those stores, and its abort needs `--yes`.

## Size

| Main code | Lines added | Lines deleted |
|---|--:|--:|
| `transfer` | 359 | 1,579 |
| All modules but the checker and the simulator | 2,150 | 2,124 |

The estimate was 1,000 lines fewer. The abort, the filters and a typed call took what the merging gave back.

## Checks

A third of the simulator's seeds, and `verify` unless its seed is a multiple of 4, publish and abort imports while reads, snapshots, lookups and the feed watch; the simulator also takes backups.
Copies of each step arrive up to 1.5 s late.

On real processes, with four cores for everything, one run each: 200,000 rows and 40,001 documents, one of them 12 MB.

| Step | Built-in | PostgreSQL and MongoDB |
|---|--:|--:|
| An import that stops at its last line | 14.3 s | 38.3 s |
| Records in a backup after that | 0 | 0 |
| `import --abort` | 6.9 s | 15.5 s |
| A killed and resumed import, exported again | Equal | Equal |

## Replaced tests

`ImportLockTest` became `ImportVisibilityTest`, `ImportRerunTest` and `UnfinishedImportUpgradeTest`. These setups are no longer possible:

| Earlier cases | They showed | Now |
|---|---|---|
| `earlierExport*`, `laterExport*`, `newExport*`, `export*Undo*`, `reload*`, `*RunId*`, `rerunAfter*`, `stoppedMerge*`, `fileThatAnEarlierExportAlsoHadIsImportedAgain` | A merge undoes no write | `storeWithARecordRefusesTheImportAndStaysUnlocked`, `noImportOverwritesACommit`, `rerunUndoesNoDeleteUnlessAllStoresAreDropped` |
| `*Legacy*`, `legacy*`, `*OfAnEarlierRelease*` | An import of 0.3.0 resumes safely | Its stores are not empty, so it is refused like any other. |
| `*LockThatAnExportCarries`, `exportOfAnUnfinishedImport*`, `committedIdIsUnknownUntilItsImportHasFinished` | A copy keeps the lock | `copyOfTheClusterOmitsAnUnfinishedImport`, `idsAreUnknownUntilTheImportIsPublished`, and the fixture of 0.4.0 |
| `*TakesOver*`, `emptiedCopy*`, `dropEndsTheLock*`, `*ResumesAfter*Column*` | Ways to end or outlive a lock | `abortEmptiesTheStoresAndReleasesTheIds`, `stoppedImportAdmitsNoOtherExportAndNoChangeOfItsStores` |
| `ImportLockFailureTest` | A failed check leaves no lock | `writeThatPassesAnOutdatedNodeRefusesTheImport` |
| `MongoRestrictionsTest.reloadIsCompared*` | A reload compares stored spellings | `abortedImportLeavesTheCollectionEmptyForAnother` |

One refusal is gone: if clients have deleted every record of the stores, an export other than the last published one is accepted, even an older one.

**A wrong guess about locks of 0.4.0.** The rerun first overwrote every key, since 0.4.0 had checked them. But it had skipped the batches of an import that 0.3.0 began without a lock,
so a client's commit to such a row was lost: 1 in place of 101. The lock's digest records that case, and the rerun now inserts only absent keys.
`rerunKeepsALaterCommitIfAReleaseWithoutALockBeganTheImport` replaces `resumedImportOfAnEarlierReleaseAlsoTakesTheLock`.
