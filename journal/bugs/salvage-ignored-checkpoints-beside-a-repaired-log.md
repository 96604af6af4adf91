# A salvage ignored the checkpoints beside a repaired log

`core6-3`, found by a tester of the core.

**Symptom.** The last store node had a flipped bit in its log. Its salvaged backup had 0 of 200 rows.

**Cause.** Only the log listed a node's replicas, and after a repair they started only once the metadata shard was read.

**Fix.** While a node is suspended or salvaged, it also opens and reports each placed shard that has a database.

**Tests.** `LastCopyTest.salvageContinuesFromTheCheckpointsBesideARepairedLogAndKeepsItsFiles`.

**Cost.** None.
