# A new local cluster dropped the data of a running trial

`connectors2-3`, found by a tester of connectors.

**How it showed.** `local start` on the database of a running `bench` dropped its tables and collections. The trial's nodes then registered in MongoDB again, so neither cluster served.

**Cause.** `DatabaseSetup.prepareDatabases` took every trial for one that had ended.

**Fix.** The process of a trial holds a lease in each database: an advisory lock in PostgreSQL, and a counter in MongoDB that rises every second.
A new cluster leaves a leased trial's tables alone, and is refused its MongoDB database. The nodes' fences and sessions would not do, since `verify` kills nodes.

**Tests.** `PostgresDatabaseTest.clusterIsNotDroppedWhileItHasALease`, `MongoStoreTest.newClusterDropsNothingWhileADisposableClusterRenewsItsLease`.

**Cost.** One more connection for each database of a trial. After a trial was killed, the next cluster waits 10 s for its lease in MongoDB. A trial whose process is suspended for that long loses that lease.
