# Nodes that moved back during an outage got no lease

**Name:** `repairs10-2`. **Found by** a tester of [the fix for former directories](former-directories-served-while-the-moved-nodes-were-stopped.md), which caused it. No release has it.

**Symptom.** Two of three nodes moved back to their first directories while PostgreSQL was down, one at a time, and the third kept running. After the outage the row shard stayed refused until `accept-move`.

**Cause.** `NodeLease.findSupersededMajority` counted each voter whose return was not recorded yet, and neither could record it.

**Fix.** A shard is exempt from that check once another of its voters has renewed its record three times. Former directories that resume beside a restarted node see no such renewal, since that node is refused too.

**Test.** `IsolatedCopyTest.majorityThatMovesBackOneAtATimeDuringAnOutageResumesAlone`.

**Cost.** Where an unmoved node has the lease beside former directories, which is the open part of `history7-3`, they now get it too. Before, a stale read needed that node to lead.

**What remains.** If every other voter restarted during the outage too, the nodes need `accept-move`, as [the manual](../../docs/operations/databases.md#node-leases) and the error say. No process can tell that from former directories that resumed by themselves.
