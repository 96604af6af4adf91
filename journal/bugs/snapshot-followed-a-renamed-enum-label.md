# A snapshot's values followed a renamed label

`postgres6-15`, found by a tester of the PostgreSQL connector.

**Symptom.** One snapshot returned `canceled`, and after `ALTER TYPE ... RENAME VALUE` returned `void` for the same row.

**Cause.** That statement locks no table, and PostgreSQL prints a label from the current catalog.

**Fix.** After each read, `SnapshotLocks` compares the snapshot's labels with the current ones by OID. So a swap shows too, and an added label ends no snapshot.

**Tests.** `SnapshotOutsideChangeTest.renamedLabelEndsTheSnapshot`.

**Cost.** One more statement for each page of a table with a column in text form, and another for each enum.
