# A node stayed stopped for a recovery whose driver was removed

`core6-14`, found by a tester of the core.

**Symptom.** A node that had crashed during a refused `cluster recover` kept its replicas stopped for good.

**Cause.** Only the driver's answer cancelled a stored request.

**Fix.** A member drops, and does not accept, a request whose driver its metadata shows as removed.

**Tests.** `MembershipRepairTest.nodeResumesOnceTheDriverOfItsUndecidedRecoveryIsRemoved`.

**Cost.** None.
