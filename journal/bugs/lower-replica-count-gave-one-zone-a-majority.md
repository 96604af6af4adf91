# A lower replica count gave one zone a majority

`core6-2`, found by a tester of the core.

**Symptom.** After `replicas=3`, with the only node of the third zone dead, every shard had two replicas in one zone.

**Cause.** The planner dropped the inactive nodes first, and checked the zone limit only for additions.

**Fix.** It also drops the replicas above a zone's limit, so the inactive node keeps its own.

**Tests.** `PlacementTest.lowerCountLeavesADeadZoneItsReplica`.

**Cost.** The change waits for that zone.
