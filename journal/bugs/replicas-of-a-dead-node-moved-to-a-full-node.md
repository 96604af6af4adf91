# Replicas of a dead node moved to a full node

`operator-8`, found by a tester of the operator's tools.

**Symptom.** With one full and one dead node among five, three shards still had two live replicas 60 s after `dead_node_timeout`, beside a spare with space.

**Cause.** The planner and `Rebalancer` ignored disk space. A move to a full node never completed, and occupied the `moves_per_node` slots of its holders.

**Fix.** A move that adds a full node does not start, and a running one does not count toward the limit. For a shard with a replica on an inactive node,
`MoveTargets` substitutes a node with space, also in a running move. The plan is unchanged, so the balance is restored once the full node has space.

**Test.** `DeadNodeRecoveryTest.replicasOfADeadNodeAreRebuiltOnTheSpareWithFreeSpace`.

**Cost.** A replica on a substitute is copied a second time, and `status` lists that move as planned until then.
