# An only replica served an older copy of its directory

**Names:** `tools-8`, and entry 11 of the earlier issues. **Found by** a tester of the operator's tools.

**Symptom.** With `replicas: 1`, the row node rebooted on an older copy. A read showed a charge of 25 and a balance of 0.

**Cause.** A starting replica asked only its shard's other voters, and had none.

**Fix.** The leader announces each commit position to all nodes, which store the highest. A starting replica asks them, and waits if its
log ends earlier. That also detects a return to the original host after a run on another.

**What failed.** Sending the positions only every 100 ms missed an image from just before the crash. They now precede the vote.

**Tests.** The `onlyReplica` tests of `OutdatedDirectoryTest`, and `vouchAcceptsTheOlderCopyOfAnOnlyReplicaPermanently`.

**What remains, and why.** If no other disk changed after the copy was made, the nodes start from the same bytes as after a crash at that moment,
and must serve. That covers a cluster of one node, and a rollback of all nodes.

A copy also passes if all nodes crashed before any had stored a later position. That took up to 100 ms after the first commit that the copy lacks. A node now stores the first position after an idle interval at once (`firstCommitAfterAnImageIsStoredByAPeerBeforeTheNextHeartbeat`), so the crash must come within one write of that file, or within 100 ms of an earlier commit.
Closing that gap requires each commit to await a sync on a second node. A shard would then stop with its peer, although its transactions touch no other node; with a timeout, the gap would remain.

**Cost.** Only with `replicas: 1` and several nodes: one small message to each node for each commit of a batch, and up to ten small synced files a second.
A rebooted node waits for all other nodes with shards, or for a vouch. A restarted process waits up to 2 s for them.

**Later.** `cluster recover` replaced `cluster vouch`, and the tests of a vouch [were replaced](../cluster-recover.md#replaced-tests-and-scripts).
