# No node could join a cluster that was shrunk to one

`core6-7`, found by a tester of the core.

**Symptom.** A new node never took the cluster's identity while the file said `replicas: 3`.

**Cause.** An empty directory follows a single peer only once it has heard every founder that is not expelled, and removed founders never answer.

**Fix.** It also skips the founders that all offering peers list as removed.

**Tests.** `MembershipRepairTest.nodeJoinsAClusterThatWasShrunkToOneNode`.

**Cost.** None.
