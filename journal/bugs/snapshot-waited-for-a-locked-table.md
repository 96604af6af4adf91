# A snapshot that waited for a locked table delayed all flushes

Found by a tester of the connectors, and listed as a known issue.

**Symptom.** While another program locked one table, each request for a snapshot delayed the flushes of all tables by up to 5 s.

**Cause.** A view pauses its shard's flushes until its snapshot is open, and that waited 2 s for the locks of all tables.

**Fix.** After 200 ms a view opens without those locks, and locks and checks each table when it reads it, as it does with over 16 tables.

**Tests.** `SnapshotOutsideChangeTest.snapshotOpensWhileAnotherTableIsLocked`.

**Cost.** A snapshot that opens during a rewrite of 0.2 to 2 s is now lost if it reads that table. It used to wait.

A slow connection has [its own fix](slow-connection-of-a-view-delayed-flushes.md).
