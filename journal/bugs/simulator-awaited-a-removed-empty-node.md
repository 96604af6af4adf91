# The simulator awaited a removed node with an empty disk

**Found by** a developer, with seed 224 at commit `26c46661`.

**Symptom.** The cluster never settled, although all of its members served.

**Cause.** A node was removed, and then lost its disk to corruption. Such a node [must not rejoin](removed-nodes-on-old-images-formed-a-rival.md),
but the simulator expected every running node to see all leaders.

**Fix.** The simulator ignores a node if it requested that node's removal, a member shows the removal, and the node has no lineage. The product is unchanged.

**Test.** That seed.
