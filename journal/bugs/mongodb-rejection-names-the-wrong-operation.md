# A value that MongoDB cannot store was attributed to the wrong operation

`mongodb-9`, found by a tester of MongoDB.

**Symptom.** A transaction whose first write had an invalid `$date` got the `operation_index` of its third.

**Cause.** A document's edits are validated together, and the rejection named the last write to that document.

**Fix.** The store returns the index of the failing edit, which the participant maps to its operation.

**Test.** `MongoClusterTest.valueThatMongoDbCannotStoreIsAttributedToItsOperation`.

**Cost.** One list of indexes for each written document.
