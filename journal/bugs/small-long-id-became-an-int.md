# A restore or an import changed a small `long` id into an `int`

Entry: `transfer6-13`. Found by a tester of imports and restores.

**Symptom.** `_id: NumberLong(7)` was an `int` in the new database.

**Cause.** A backup holds the key's text, and `DocumentIds` chose the smallest type.

**Fix.** The key type `long` stores every `_id` as a long. An attachment chooses it if the collection has a small long and no int. Backups and exports carry it in the catalog. **Still open:** a collection with both ints and small longs, or one that 0.6.0 attached and that is not attached again, has the key type `integer`. That needs a type for each document in views, edits and exports.

**Tests.** `MongoAttachmentTest.exportKeepsTheTypeOfASmallLongId` is no longer expected to fail. `exportKeepsTheTypeOfASmallLongIdBesideAnInt` is, for the open case.

**Cost.** A catalog format of cluster version 7: until finalization such a collection is attached only with `--key-type integer`. The attachment of a collection of longs scans it once more.
