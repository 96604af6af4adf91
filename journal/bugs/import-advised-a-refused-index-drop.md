# An import advised the drop of an index that cannot be dropped

`operator9-5`, found by a tester of the operator's tools.

**Symptom.** An export was refused by attached tables with a foreign key. The advised `drop-index` was refused too, since an attachment had adopted that key.

**Cause.** The advice was the same for every foreign key.

**Fix.** For an attached table it names steps that work, and the manual adds those that return the constraint to PostgreSQL.
The refusal stays, as in 0.6.0: the batches and an abort's deletions come in any order, and no order suits rows that reference each other.

**Test.** `AttachedImportTest.adviceForAnAdoptedForeignKeyLetsTheImportSucceed`.

**Cost.** None.
