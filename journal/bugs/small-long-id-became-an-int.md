# A restore or an import changed a small `long` id into an `int`

Entry: `transfer6-13`. Found by a tester of imports and restores.

**Symptom.** `_id: NumberLong(7)` was an `int` in the new database.

**Cause.** A backup holds the key's text, and `DocumentIds` chose the smallest type.

**Fix.** The key type `long` stores every `_id` as a long. An attachment chooses it if the collection has a small long and no int. Backups and exports carry it in the catalog.

Under the key type `integer`, as with mixed ids or after an attachment by 0.6.0, each document carries a flag instead: in views, backups, an export's `id_type`, and the edit `LONG_ID_IMPORT`. The built-in store keeps it in the head, so a later backup has it too.

**Tests.** `MongoAttachmentTest.exportKeepsTheTypeOfASmallLongId` and `exportKeepsTheTypeOfASmallLongIdBesideAnInt` are no longer expected to fail. `DeferredWritesTest.restoreKeepsASmallLongIdThroughAPutBeforeItsFlush`, `StagedWritesTest.viewShowsAnImportedLongIdUntilTheDocumentIsDeleted`.

**Cost.** A catalog format of cluster version 7: until finalization such a collection is attached only with `--key-type integer`. The attachment of a collection of longs scans it once more. The flag needs cluster version 7 too, so a backup from before the finalization lacks it. The import of a single file consists of ordinary transactions, and gives each new `_id` the key type.
