# Restored split shards had unbalanced leaders

`user6-4`, found by a tester who followed the manual.

**Symptom.** After a restore from the archive, three nodes led 5, 2 and 1 of eight row shards.

**Cause.** The founding shards and the children had separate plans.

**Fix.** The restore plans the combined placement once more.

**Tests.** `PlacementTest.restoredSplitShardsHaveBalancedLeaders`.

**Cost.** A cluster that 0.6.0 restored is balanced at its next change of members, placement settings or shards.
