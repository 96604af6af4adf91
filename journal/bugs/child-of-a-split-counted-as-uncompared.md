# The child of a split counted as uncompared

A lead of a tester of the fixes of repairs, reproduced in the simulator. It is open.

**Symptom.** A member had been down since a power loss of all nodes. After a split, transactions on the child and another shard got RETRY with UNAVAILABLE: 6 in about 60 ms in the simulator, and for under 0.7 s on real processes.

**Cause.** While a member is silent, a shard serves together with another only once a majority of that one's replicas has answered. The stored answers predate the child.

**Not tried.** Letting the child inherit its parent's coverage. That changes the detection of old disks, to spare a resend.

**Test.** `SplitFaultTest.splitRefusesNoTransactionWhileAMemberIsDownSinceAPowerLoss` is expected to fail.

**Closed** by [the restart epoch](../restart-epoch.md), which replaces the mechanism above.
