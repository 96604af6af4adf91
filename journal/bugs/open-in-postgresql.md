# Open bugs with PostgreSQL

Testers of PostgreSQL, of external databases and of connectors found these. None has had an attempt at a fix, except the last. Each test is expected to fail.

| Entry | Test | Symptom |
|---|---|---|
| `postgres-8` | `PostgresDatabaseTest.scanSkipsALargePartitionOfAnotherShard` | Each shard reads every key of another shard's partition, so a scan with a small limit times out and blocks other scans. The test counts the keys: 20,000 of 20,000. |
| `postgres-8` | None | The scan continues after its request has timed out. |
| `postgres-9` A | `PostgresClusterTest.databaseThatWasRestoredWithItsOriginalTransactionIdIsServed` | After a `pg_dump` move to a server that assigns the same transaction id, every table is refused as changed. The test adjusts the recorded id. |
| `postgres-9` B | `ForeignChangesTest.grantOnAllFunctionsLeavesTablesReadable` | After a grant on the guard's function, every table is refused as changed. |
| `postgres-9` C | `PostgresDatabaseTest.clustersWithDifferentRolesShareADatabase` | A second cluster with its own role gets "permission denied for schema twofold_internal". |
| `postgres-10` | `AttachTableTest.keyThatExceedsTheLimitOnceEncodedIsRefused` | `table attach` accepts a row whose encoded key or value is over the limit. Requests for it are INVALID, and its export cannot be imported. The test covers the key. |
| `databases-2` | `DatabaseReachabilityTest.nodeHandsOverWhileANodeOfAnotherRoleDeclinesLeadership` | A node without its database keeps its leaderships while any other node declines leadership. |
| `databases-3` | `DatabaseReachabilityTest.nodeHandsOverIfItLeadsAllShardsOfItsDatabase` | A node that leads all shards of a database that it cannot reach never hands over. |
| `connectors-6` | `PostgresDatabaseTest.snapshotStaysWithinItsShareOfTheLockTable` | Each shard's snapshot locks every table, so backups of 1,000 tables fail with "out of shared memory". The test counts one snapshot's locks: 92 with 65 tables. |
| `connectors-11` | `ChangeFeedTest.latestCursorIsFoundAtTheSnapshotLimit` | `feed tail` opens a snapshot for its cursor, so it cannot start while two are open. The test uses the built-in stores' limit of 64, and takes about 20 s to reach it. |
| `connectors-3`, in part | `ForeignChangesTest.unloggedTableThatACrashEmptiedWhileTheNodesWereStoppedIsNotRead` | `SET UNLOGGED`, a crash and `SET LOGGED` empty a table [unnoticed](writes-that-bypassed-the-postgres-guard.md) if the cluster is stopped throughout. |
