# A node that failed during its removal deadlocked the splits

`growth6-2`, found by a tester of growth.

**Symptom.** A child stayed on two of three replicas, the node stayed `leaving`, and the splits stayed pending.

**Cause.** A child starts on its parent's voters, and the placement was planned again only after the last split, which awaited the failed voter.

**Fix.** While splits are pending, the rebalancer plans again whenever that takes replicas off inactive nodes or corrects their count. So a cluster that is already stuck continues.

**Tests.** `SplitFaultTest.voterThatFailsWhileItLeavesDelaysNeitherTheSplitsNorTheRepair`.

**Cost.** Such a plan may move other shards before the last split.
