# One eligibility for each node, and leader zones

## The backoff

Simulator seed 770168 at `6e0fc3dc` slowed one node twice. The second backoff lasted 30 s, as long as the simulator waits for a settled cluster. Every shard served meanwhile.
An operator would see the same: `cluster wait` blocked for up to 270 s, and the status gave no reason, because each replica kept a backoff of its own that nothing else could see.

| Option | Verdict |
|---|---|
| Wait longer in the simulator | Leaves the operator's problem |
| Cap the backoff below 30 s | A link with too little bandwidth would cost a takeover every half minute. |
| Back off only if leading caused the slowness | A fault that ends soon after the takeover looks the same. |
| **Report the backoff, and prefer the successor meanwhile** | The cluster is settled, since any node can be stopped, and the status names the node and its delay. |

This changes what *settled* means, and not the simulator's limit. The seed no longer replays, so `clusterIsSettledWhileANodeThatWasSlowTwiceBacksOff` scripts it, and also demands the return after 30 s.

| | Before | After |
|---|---|---|
| A node's fitness | A flag in the heartbeat, a rating from 0 to 2, and a backoff in each replica of each observer | One `LeaderEligibility` in the heartbeat, which peers override only for a silent or impaired node |
| Choosing a target | Mixed with the timers | `LeaderBalancer`, without state |
| Lines | 346 in two classes | 425 in five |
| A node that backs off | Could win an election or receive a handover like any other | Is the last choice |
| A return to a busy node | Kept its progress | Loses it gradually, as for a lagging node |

So the code did not shrink. The delays of returns and shedding were [tuned on separate machines](scale-out.md), and were kept because they could not be measured again on one.

## Leader zones

The planner chooses each preferred leader from the first listed zone, and successors follow the list. Everything else uses the existing order of preference.

In a simulated cluster with round trips of 2, 80 and 80 ms between its zones, two constants failed:

| Constant | Effect | Now |
|---|---|---|
| A link is slow above 75 ms | The distant zone was always impaired. It could not lead, and some shards had no leader 1.2 s after a near zone failed. | 75 ms above the shortest round trip ever seen to that zone |
| `backup_hold_timeout` of 150 ms | No snapshot opened with the leaders in the distant zone. | At least four such round trips |

The present minimum over a zone's links would not do as the baseline: where a zone has one node, that node could never be slow.

The client's 400 ms of silence does not follow round trips. Its stream has no exchange that measures one apart from the server's work, and the timeout already doubles after each false alarm.
