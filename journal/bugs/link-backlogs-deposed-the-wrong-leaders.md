# Link backlogs deposed too few leaders, or too many

**Names:** `recheck-links-1`, a regression from [pacing bulk data](../../docs/internals/leadership.md#slow-links), and `recheck-links-3`. **Found by** a tester of the fixes.

| Three nodes behind a proxy | Before | After |
|---|---|---|
| One uplink of 10 Mbit/s, puts of 100 kB: polls in which that node led | 25 of 25 | 2 of 25, during one return |
| Small transactions meanwhile | 42 COMMITTED, 18 RETRY | 1,049 COMMITTED |
| All uplinks at 50 Mbit/s, puts of 40 kB for 20 s | 26 elections, 1,195 commits | No election, 1,830 commits |

A node that was slow only while it led also regained its leaderships at once: 19 times in 40 simulated seconds, and now once.

**Cause.** Link reports overtake fragments. The backlog that replaced their delay ignored batches over 64 KiB, and was compared with the cluster's median round trip,
which includes no backlog. A link with too little bandwidth looks healthy as soon as its node leads nothing.

**Fix.** A series of bulk transfers also overloads a link. Nodes report their saturated and overloaded links, and `BackloggedLinks` impairs a node only if its peers have no backlog
with any other node. `ReturnBackoff` delays the return of a leadership by 10 to 270 s.

**Rejected.** Adding the backlog to the median: a dedicated store node overloads only two of its many links, so its median would not change.

**What failed on the way.** With independent delays, the node returned twice in those 40 s. One failed return now delays all of its shards.

**Tests.** `FragmentQueueTest.onlyASeriesOfBulkTransfersIsABacklog`, and in `PartialFailureTest`: `nodeWithABulkBacklogForBothFollowersLosesItsLeaderships`,
`overloadThatRotatesAmongSaturatedNodesMovesNothing`, `backlogThatMovesToTheSuccessorCausesNoFurtherTakeover` and `nodeThatIsSlowOnlyAsALeaderRegainsItsLeadershipsWithABackoff`.

**Cost.** After a slow link is repaired, the cluster can stay unsettled for up to 270 s. On equally slow links, a node that sends all bulk data loses its leaderships for nothing, at most once a minute.
Two nodes that overload their links to the same peers within a minute count as a slow network, so the second keeps its leaderships. A link report has two more bytes.

**The simulator can fail on that cost.** Between rounds of faults it demands the preferred leaders within 30 s. At `6e0fc3dc`, seed 770168 slows one node twice,
and a leadership returns 0.6 s too late, while every shard serves. With 270 s more, the seed passes all its checks. Neither the delay nor the simulator's limit was changed.
