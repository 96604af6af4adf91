# `status` came from a node that had not been added

Entry: `recheck4-links-3`. Found by a tester of [the fix for removed nodes](status-came-from-a-restarted-removed-node.md). Fixed.

**Symptom.** With such a node as its first address, `status` showed every member of a healthy cluster as unreachable, and exited with 1.

**Cause.** The client asked the other addresses only if a status without leaders had a reachable node. This node's status omits the node itself, so it has none.

**Fix.** `StatusProbe` asks them for every status that has an unreachable node and no leader.

**Test.** `ConnectivityTest.statusOfANodeThatHasNotBeenAddedIsReplaced`.

**Cost.** If no member answers, the node's own status takes up to 2 s longer.
