# A partitioned unique index returned without some properties

Two leads of a tester of the fixes for PostgreSQL.

**Symptom.** After a detachment, a partitioned table's `UNIQUE ... WITH (fillfactor = 60)` lacked that option, so new partitions did too. Its partitions lacked their `CLUSTER ON`, and the comments on their indexes and constraints.

**Cause.** `ALTER INDEX` cannot set an option of a partitioned index, and the undo skipped it. It restored clustering and comments only for the parent.

**Fix.** The constraint's definition has the options, and the statements for each partition cover the rest. An undo that release 0.6.0 recorded stays as it is.

**Test.** `AlterationsTest.partitionedConstraintReturnsWithItsOptionsAndThoseOfItsPartitions`.

**Cost.** None.
