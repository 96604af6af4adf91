# A former directory got no lease in a salvaged cluster

A lead of a tester of repairs, reproduced in the simulator.

**Symptom.** A shard's only survivor had moved back to a former directory. After the salvage, the backup failed with "node 3 awaits the expiry of its lease".

**Cause.** A former directory gets the lease once its replicas have recovered from a majority, which never happens after a salvage.

**Fix.** In a salvaged cluster the replicas count as recovered, since the operator has accepted the loss. The node's record must still expire.

**Test.** `SalvagedLeaseTest.survivorThatHasMovedBackServesTheBackup`.

**Cost.** None.
