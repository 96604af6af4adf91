# `/health`, `status` and `cluster wait` reported shards that served nothing

`leads-4`, found by a tester of open leads.

**Symptom.** After a restore into MongoDB, `/health` was 200 for 8.5 and 14.9 s while every document read timed out. A leader that could not commit also counted as serving.

**Cause.** The document store's report ignored the load of restored documents, and its first report came 250 ms after the leader was announced. Nothing reported on a leader's progress. `cluster wait` did not look at databases.

**Fix.** The store reports the load from its start. `CommitProbe` marks a shard as stalled once, for 5 s, its writes have not become durable, its loop has not run, or it has been congested with nothing to commit. `cluster wait` requires every shard to serve. A load also counted as one node's loss of its database, for PostgreSQL too, so that by reading the node could hand the shard over in the middle of it; `DatabaseReachability` now ignores it.

**Test.** `BackupSimulationTest.restoredClusterIsUnhealthyUntilItsDocumentsAreInTheDatabase`, `StalledShardTest` and `DatabaseReachabilityTest`.

**Cost.** One timer every 250 ms and one heartbeat byte for each leadership. The probe writes nothing, so a stuck disk under an idle shard shows only after the next write.
