# A partition's index got its parent's options

**Name:** `stores10-6`. **Found by** a tester of the fixes for the stores. [The restoration of a partitioned constraint's options](partitioned-index-returned-without-its-properties.md) caused it.

**Symptom.** After a detachment, a partition's unique index had its parent's `fillfactor`, which it had lacked before the attachment.

**Cause.** A partition's index inherits the `WITH` clause, and the undo only set options.

**Fix.** It first resets the parent's options on each partition.

**Test.** `AlterationsTest.partitionsIndexDoesNotGetTheOptionsOfItsParent`.

**Cost.** None.
