# Stored objects in the form of an Extended JSON wrapper changed their type

The remainder of `mongodb-5`, found by a tester of MongoDB, and a part of `databases-5`, found by a tester of the databases.

**Symptom.** In a collection of an earlier release, the ordinary object `{"$numberInt": "5"}` became a number in a restore, or in an edit of a document that the release had written.
An export with a `$date` object that has microseconds could not be imported.

**Cause.** Such an object and the wrapper had the same text, and edits, backups and exports all pass through text.

**Fix.** `BsonToJson` escapes the first letter of such an object's name, as in `"$\u006eumberInt"`, and `JsonToBson` stores that spelling as an object, without the check of dates.
Readers get the same JSON value as before, and Twofold never rewrites escapes. A wrapper of its own would have changed what programs read. Refusing the edits would have blocked documents
that 0.2.0 wrote.

**Tests.** `attachedObjectInTheFormOfAWrapperKeepsItsTypeThroughEdits`, `editKeepsAnObjectInTheFormOfAWrapperAfterAnAppendOfAnEarlierRelease` and `restoreKeepsAnObjectInTheFormOfAWrapper`
in `MongoStoreContract`; `BsonMappingTest.objectInTheFormOfAWrapperKeepsItsTypeAtAnyOffsetOfALongText`; `MongoRestrictionsTest.exportOfAStoredDateWithMicrosecondsIsImported`.
The first version also escaped the `$numberLong` inside a real date, which `spellingHasItsType` caught.

**Cost.** A date that 0.2.0 stored as an object no longer becomes a date in an unrelated edit or a restore, but only when it is written itself.

**Left.** A backup that an earlier release made does not say which of the two a text was: the object `{"$oid": "..."}` and the ObjectId have the same bytes in it, so no restore can be right for both.
`restoreOfAnEarlierBackupKeepsAnObjectInTheFormOfAWrapper` was expected to fail. It passes since the operator [chooses the reading](../../docs/operations/upgrading-from-0.4.md#extended-json-in-earlier-backups). [A later fix](values-without-a-wrapper-changed-type.md) covers the values that have no valid wrapper.
