# A former directory joined a later generation of the lease

A lead of a tester of repairs, reproduced by a unit test.

**Symptom.** A node had moved, and was down while the others started a new generation. Its former directory then got the lease at once, and its replicas could resume without a recovered majority.

**Cause.** `NodeLease` looked for former directories only if the node's record had the latest generation.

**Fix.** It does so in every generation. An accepted move of the whole cluster revokes all earlier records, so a cluster that moves back still needs `accept-move` on one node only.

**Tests.** `NodeLeaseTest.formerDirectoryJoinsALaterGenerationOnlyIfAnOperatorStartedIt` and `IsolatedCopyTest.clusterThatMovesBackServesOnceAnOperatorAcceptsThatOnOneNode`.

**Cost.** Such a node waits 3 s, like any other that moves back. If the accepting node fails before it has revoked the records, each node that has moved back asks for its own `accept-move`.
