# An emptied, removed node gave wrong advice

Found by the simulator (seed 224 at 26c46661). No release had it.

**Symptom.** A removed node lost its disk and started again. It waited for ever, and its status said to reconnect running nodes, or to found the cluster. The members served throughout.

**Cause.** Such a node must not take the cluster's lineage, since removed founders could then form a rival. But only a node with that lineage believed a report of its removal.

**Fix.** It says that it was removed. The simulator, which expected every running node to see all leaders, now ignores a node
if it requested its removal, a member shows the removal, and the node has no lineage.

**Test.** `SelfHealingTest.removedNodeWithAnEmptyDiskReportsItsRemoval`.
