# `/health` was 200 while a shard refused all new data

**Name:** `recheck-lineage-3`. **Found by** the tester of [the fixes for full disks](node-did-not-recover-from-a-full-disk.md).

**Symptom.** One follower was full and the other was catching up. 15 of 15 writes got OVERLOADED, while `/health` and `status` reported success.

**Cause.** The leader's report that it needs a full node reached only the admission of requests. The status counted any reachable replica as writable.

**Fix.** The report is part of the shard's status. Admission, `/health` and `status` all use `ClusterStatus.listFullShards`.

**Test.** `FullDiskTest.shardTakesNoNewDataWhileOnlyAFullFollowerKeepsUp`.

**Cost.** One more field, `needs_full_node`, in the gRPC message `ShardStatus`.
