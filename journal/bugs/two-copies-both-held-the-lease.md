# Two copies that first reached a database together both held its lease

`transfer6-6`, found by a tester of transfers and copies.

**Symptom.** Both processes renewed the record of one node in turn, and neither halted.

**Cause.** A database that does not record the cluster stores no lease, so both held generation 1, and a renewal compared only that number.

**Fix.** A renewal checks the holders. While its last write may have stored nothing, a process polls before each call, so the first call after the registration decides.

**Tests.** `NodeLeaseTest.onlyOneOfTwoProcessesKeepsALeaseThatTheDatabaseDidNotStore`.

**Cost.** Until the cluster is registered, each call polls the lease. Only the fences separate the calls that register it.
