# An index's predicate counted as part of its entry

`operator8-2`, found by a tester of the upgrade.

**Symptom.** A partitioned table refused all writes if a partition compressed a column differently that only an index's `WHERE` clause read.

**Cause.** The columns of the predicate were taken for indexed ones.

**Fix.** Only the entry's columns and expressions count. The remaining refusal names the statement that ends it.

**Test.** `RejectedFlushTest.partitionsCompressionOfAColumnInAnIndexPredicateRefusesNothing`.
