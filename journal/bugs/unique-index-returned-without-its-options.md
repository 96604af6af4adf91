# A unique index returned without its options

A lead of a tester of the PostgreSQL connector, and `clients9-5`, found by a tester of the clients.

**Symptom.** After a detachment a unique index had lost its tablespace, `CLUSTER ON` and the names of its partitions. A constraint had lost its `fillfactor`, and got its index's comment.

**Cause.** The undo had only the definition that PostgreSQL prints, and one comment.

**Fix.** The undo restores those, and the plain index keeps the tablespace, options and names meanwhile. Each of these three is skipped if it fails, since an undo with a missing object is skipped as a whole.

**Tests.** `AlterationsTest`: `uniqueIndexReturnsWithItsOptionsAndComments`, `uniqueIndexKeepsItsTablespaceAndTheNamesOfItsPartitions`.

**Cost.** The index is built in the default tablespace and then moved, if the role may. An undo that 0.6.0 recorded stays as it is.
