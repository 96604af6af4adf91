# A unique index returned without its options

A lead of a tester of the PostgreSQL connector.

**Symptom.** After a detachment a unique constraint had lost its `fillfactor` and `CLUSTER ON`, and its index's comment was the constraint's.

**Cause.** The undo had only the constraint's definition, and one comment.

**Fix.** It also sets the index's options, the clustering and both comments.

**Tests.** `AlterationsTest.uniqueIndexReturnsWithItsOptionsAndComments`.

**Rejected.** Restoring a tablespace, which may be dropped meanwhile: the undo would then fail as that of a dropped object, and be skipped. An undo that an earlier release recorded stays as it is.
