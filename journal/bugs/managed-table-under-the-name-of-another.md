# A managed table was read under the name of another

`connectors-4`, found by a tester of connectors.

**How it showed.** The owner renamed the managed table `billing_new` to `billing`, which was managed too. Until the next inspection, reads of `billing` returned the other table's rows. The cache kept them after the undo, and an add wrote 1001 in place of 11.

**Cause.** `ShardFence.QUERY` found a table's record by the relation that has its name, so the other table's record approved the read.
`ClusterTables.dropTable` had the same mistake: `table drop billing` dropped the renamed table with its rows, because that has the cluster's guard.

**Fix.** A read selects the record by table id. A drop spares a relation that only another table's record names.

**Tests.** `ForeignChangesTest`: `managedTableIsNotReadUnderTheNameOfAnother`, `managedTableIsNotDroppedUnderTheNameOfAnother`.

**Cost.** Up to two more queries for a drop.
