# A vouch did not reach an empty node

**Name:** `core-3`. **Found by** a tester of the core.

**Symptom.** Of three nodes, one was dead and one emptied. After `cluster vouch`, no shard had a leader.

**Causes.** The empty node took a lineage only from two peers, and without one it received no message. Its survey awaited the dead node.
And a vouch applied only to replicas that had already started.

**Fix.** The node that takes the request names the empty node's start in its handshake, which lets that node take its lineage. The vouch follows
once they are connected. It waives the survey's silent nodes if a replica exists, and covers the replicas that the first current metadata places on the node.

**Test.** `DeadNodeRecoveryTest.vouchForAnEmptyNodeRecoversFromTheOnlyIntactNode`, through either node.

**Cost.** Such a vouch waits up to 3 s for the connection.

**Later.** `cluster recover` replaced `cluster vouch`, and the tests of a vouch [were replaced](../cluster-recover.md#replaced-tests-and-scripts).
