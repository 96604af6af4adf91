# A removal during a zone's outage kept the leaving node

`core6-9`, found by a tester of the core.

**Symptom.** Shards dropped the dead node and kept the leaving one, so one zone had two of three replicas and the removal did not end.

**Cause.** `ZoneLimit` did not know the zones of leaving nodes, which therefore looked empty.

**Fix.** It counts replicas by the zones of all members. The limit itself still omits leaving ones.

**Tests.** `PlacementTest.removalWhileAZoneIsDeadReplacesTheLeavingNode`.

**Cost.** None.
