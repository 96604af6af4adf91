# The status offered a rollback to an early release

A lead of a tester of the operator's tools.

**Symptom.** While an upgrade from 0.1.0 waited, `status` said "nodes can be rolled back", and asked to start the new release on a node that ran it.

**Cause.** Every cluster version below that of the nodes was described as a rolling upgrade. Releases before 0.5.0 refuse a directory that a later one has opened.

**Fix.** Below cluster version 5 the status says that no node can be rolled back, and to wait for that version. The nodes' warnings give the reason for the wait.

**Test.** `CrashCompatibilityTest.assertUpgradeWaits`.

**Cost.** None.
