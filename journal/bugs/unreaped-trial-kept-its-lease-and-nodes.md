# A killed trial that was not reaped kept its lease and its nodes

Entry: `recheck4-db-2`. Found by a tester of the database fixes. Fixed.

**Symptom.** 12 s after `demo` got SIGKILL from a parent that did not wait for it, `local start` on its MongoDB database was refused with "a trial that still runs". The trial's nodes ran on.

**Cause.** `ProcessHandle.of` in `MongoLease` and `ProcessHandle.onExit` in `NodeCommand` both take a zombie for a live process.

**Fix.** Both use `Processes.hasExited`, which the local databases already had. A fix of the lease alone would have given the database to a new cluster while the trial's nodes ran.

**Tests.** `MongoStoreTest.leaseOfAnUnreapedProcessExpires` and `UnreapedOwnerTest`.

**Cost.** Each node of a trial checks its owner once a second.
