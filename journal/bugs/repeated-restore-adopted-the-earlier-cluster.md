# A repeated restore adopted the earlier cluster of a node that missed it

`operator7-7`, found by a tester of the operator's tools.

**Symptom.** Two restored nodes took the identity of the third, which was left from an earlier restore of that backup. Their shards were reported as lost, even after that node was restored too.

**Cause.** A restored directory followed any single founded peer with the same backup.

**Fix.** With several replicas, a cluster that has served has at least two founded nodes. So a restored directory does not follow a single such peer, and names it in its warning.

**Tests.** `RestoreTest.nodeThatMissedARepeatedRestoreIsNamedAndNotFollowed`.

**Cost.** This missed one replica and several missed nodes, which [a later fix](two-nodes-missed-a-repeated-restore.md) covers.
