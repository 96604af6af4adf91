# A second attachment hid the fields beside `_twofold_value`

`mongodb6-8`, found by a tester of MongoDB.

**Symptom.** The owner had added a field to a detached array document. Gets and backups omitted it, and the next edit deleted it.

**Cause.** `RecordFormat` took every such field for a misplaced append of release 0.2.0.

**Fix.** `attach` refuses a record that is not canonical. One that is already managed is read as an object with all its fields. Of `_twofold:NAME` and `NAME`, both stay.

**Tests.** `DetachmentTest.documentWithAFieldBesideAReservedOneIsNotAttachedAgain`, `DeferredWritesTest.fieldThatAnotherProgramAddedBesideAReservedOneSurvivesAnEdit`.

**Cost.** The check of an attachment reads each document's top-level names once more.
