# A dead node's replica was copied for ever to a node where it did not fit

A lead of a tester of the core, reproduced in the simulator.

**Symptom.** The planned spare was not full, but had less space than the shard. The shard kept two live replicas beside another spare with space, and `status` showed only that the new replica was catching up.

**Cause.** The planner knew only whether a node was full, and a failed copy frees its files at once.

**Fix.** The replica reports that its copy found no space, and `status` shows that. `MoveTargets` treats the node as full for that shard, and remembers it until the shard is repaired, since the report ends with the superseded move.

**Test.** `DeadNodeRecoveryTest.replicaOfADeadNodeIsRebuiltElsewhereIfItDoesNotFitOnTheSpare`.

**Cost.** One copy fails first. The planned move stays, and is tried again until that node has space.
