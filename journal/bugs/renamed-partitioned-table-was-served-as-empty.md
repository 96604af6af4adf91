# A partitioned table was served as empty after it was renamed back

`postgres6-3`, found by a tester of the PostgreSQL connector.

**Symptom.** A node restarted while an attached partitioned table had another name. Once it was renamed back, a scan returned none of 20 rows, and an insert overwrote one.

**Cause.** A node looked up the partitioned tables by name, once for each catalog version, and read every other table with `ONLY`.

**Fix.** It looks them up by their recorded relation. Each read and flush also compares the kind, with the columns, and a difference makes the node load its tables again.

**Tests.** `OutsideDefinitionTest.partitionedTableKeepsItsRowsAfterItWasRenamedBack`.

**Cost.** One more lookup in a system catalog for each statement that reads rows.
