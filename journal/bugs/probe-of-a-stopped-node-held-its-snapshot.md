# A stopped node's probe held a snapshot for a minute

Found by the simulator: seed 750003817 at `559c7d17`.

**Symptom.** After a restart of the metadata shard's leader, snapshots got OVERLOADED for a minute under a small `snapshot_memory`.

**Cause.** A background check first opens two snapshots, to see whether there is room. They had the default lease, and the node stopped before it closed them.

**Fix.** They have the lease of the check's own scan, 10 s. The seed passes.

**Test.** `BackgroundChecksTest.probesForRoomHaveAShortLease`.

**Cost.** None.
