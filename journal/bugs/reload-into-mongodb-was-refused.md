# A reload of unchanged documents into MongoDB was refused

Entry: `recheck4-imports-1`, a regression of [the comparison of records](earlier-export-undoes-an-import-of-files.md). Found by a tester of that fix. Fixed.

**Symptom.** A second export of an unchanged cluster was refused with "could undo a later write", if a document had a spelling such as `\u00e9` or `1e2` and the target used MongoDB.

**Cause.** `EqualRecordCheck` compared the export's text with the text that MongoDB reads back.

**Fix.** With MongoDB, the export's document is converted to the stored spelling before it is hashed. A different type, such as `100` for `1e2`, is still a difference.

**Test.** `MongoRestrictionsTest.reloadIsComparedInTheSpellingThatMongoDbStores`.

**Cost.** A reload converts each document once more.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
