# A changed zone or client port was silently ignored

`user6-3`, found by a tester who followed the manual.

**Symptom.** After a restart with a corrected zone and gRPC port, the cluster kept an added node's old ones, without a warning.

**Cause.** Only founders and peer addresses were compared, and `cluster add` refused a changed entry.

**Fix.** `cluster add` applies a member's zone and client ports, and the node reports a differing entry until then.

**Rejected.** Applying the file at a start: an old image's file would then move replicas (R23).

**Tests.** `ChangedAddressTest.changedPortIsReportedUntilItIsApplied`.

**Cost.** None.
