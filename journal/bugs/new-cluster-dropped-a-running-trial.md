# A new local cluster dropped the data of a running trial

`connectors2-3`, found by a tester of connectors.

**How it showed.** `local start` on the database of a running `bench` dropped its tables and collections. The trial's nodes then registered in MongoDB again, so neither cluster served.

**Cause.** `DatabaseSetup.prepareDatabases` took every trial for one that had ended.

**Fix.** The process of a trial holds a lease in each database: an advisory lock in PostgreSQL, and a counter in MongoDB that rises every second.
A new cluster leaves a leased trial's tables alone, and is refused its MongoDB database. The nodes' fences and sessions would not do, since `verify` kills nodes.

A suspended trial renews nothing, so the counter alone still let a new cluster drop its data after 10 s. The lease in MongoDB therefore names its host and process.
Unless it was closed, it ends only if the new cluster sees that this process is gone, and the counter has stopped.

**Tests.** `PostgresDatabaseTest.clusterIsNotDroppedWhileItHasALease`. In `MongoStoreTest`: `newClusterDropsNothingWhileADisposableClusterRenewsItsLease`, `newClusterDropsNothingWhileTheProcessOfALeaseIsSuspended` and `leaseOfAnEndedProcessExpiresOnlyOnItsHost`.
On real processes, `local start` dropped the collections of a `demo` that SIGSTOP had suspended. Now it is refused, and succeeds once that is killed.

**Cost.** One more connection for each database of a trial. After a trial was killed, the next cluster waits 10 s for its lease in MongoDB.
On another host, in another container, as another user, or if the process id is in use again, it is refused instead, with the command that deletes the lease.
