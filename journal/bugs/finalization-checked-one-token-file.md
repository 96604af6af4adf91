# The finalization checked only one node's token file

A lead from a reading of [the fix of `clients6-9`](scoped-token-decided-other-ids.md).

**Symptom.** With a token's prefix added on only some nodes, `cluster finalize` could succeed. That token then had no id on the other nodes.

**Cause.** The node that got the request read only its own `token-hashes`.

**Fix.** It also reads the warnings in which every node reports such tokens, and names the node. The finalization already needs all members.

**Test.** `TokenUpgradeTest.finalizationIsRefusedWhileAnotherNodeHasATokenWithoutAPrefix`.

**Cost.** None.
