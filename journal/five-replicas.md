# Five replicas

With three replicas, two lost machines stopped a shard, and so did one silent node plus one reboot. Five replicas alone would not have helped with the second:
a rebooted replica awaited *every* other voter.

## The probe (R36, R37)

| When may a probe end? | Result |
|---|---|
| When all others have answered (0.4.0) | Safe, but one silent node blocks every rebooted one |
| On answers of a majority | Two old disks confirm each other. A randomized model lost commits in 155 of 50,000 runs. |
| On f+1 *recovered* answers only | No restart after all nodes reboot |
| On either all answers or f+1 recovered ones | A leader that missed the probe still counts the emptied node's acknowledgement: 22 of 200,000 runs failed. |
| **The same, with all known incarnations in every message** | No violation in 1,000,000 runs each of 3, 5 and 7 voters |

The incarnations are encoded once, and a receiver compares the bytes with its own. Only a difference is decoded. That costs 28 bytes a message with three voters and 46 with five,
in place of 8, and 9 more for each node that has ever held the shard. A digest would be smaller, but a mismatch would lose the message, which must be merged before it is handled.
The learner's special admission and the detection of restarts by nonce are gone.

`RandomFaultTest` passed 300 seeds with two to five voters and one damaged disk, and 300 with five voters and two. Removing any of these fails a test of `FiveVoterTest`:
discarding a third node's acknowledgements, discarding answers, counting only recovered answers, both halves of a joint configuration, and sending learners only committed entries.

## The count (R38)

The count is a setting in the metadata, so no format changed. Deriving it from the size of the planned replicas was the first idea, but the plan is smaller than the count
if nodes die during a change. The file's `replicas` is compared only until the founding is recorded, because until then it determines the first placement.

Growing has two hazards that a replacement does not, since the old voters stay holders and so never learn that the shard "has moved". Each has a test that fails without its rule.

| Hazard | Rule |
|---|---|
| From 1 to 3: a copy of the only replica from an idle moment reaches the watermark, and would lead alone beside the other two. | The commit of the joint configuration raises the watermark too. |
| From 3 to 5: two old disks and a voter that missed the change all agree on the old three. | The move ends only once every voter has the new configuration. |

Staying in the joint configuration until then would have been simpler, but a voter that died meanwhile could never be replaced.

Random seeds then found two checks that took all shards to have one count, and stalled a change to 1. A replaced leader in the joint configuration saw one voter, compared its log with
the watermark, and stopped its node as an older copy. And a move of an only replica awaited an unreplicated commit on each shard of its target, also on those that still had three replicas.

The rebalancer required every voter of a move to be reachable. With three replicas that never mattered. With two of five dead and one spare node it repaired nothing.

## Zones

The planner maximized the number of distinct zones, which allows 3 + 1 + 1. It now minimizes the sum of the squared counts, under a limit of f for each zone.
The limit counts dead and drained nodes. Otherwise a zone's outage of five minutes would move a quorum into another zone, whose loss would then lose commits.
The price, with three replicas, is that a shard has no spare replica until the zone returns or an operator removes its nodes.

## Real processes

All nodes and the generator shared four cores of a busy virtual machine, with 512 MiB of heap each, 54 shards and three zones. `bench checkin --rate 100` ran throughout, and its audits passed.
No check-in failed. Each figure is the slowest check-in, in seconds, of one of three rounds with different victims. A reboot is a kill with the sync marker deleted.

| Fault | 15 nodes with one role | 5 nodes with all roles |
|---|---|---|
| Two nodes of every role killed | 1.0, 0.6, 1.0 | 0.5, 0.8, 0.7 |
| One zone cut off, while clients still reach it | 0.5, 1.2, 0.9 | 0.5, 1.1, 0.5 |
| One node of every role paused, while another reboots and recovers | 0.6, 0.8, 0.7 | 1.0, 0.8, 0.9 |
| Two nodes of every role stopped for a change of disks | 1.1, 0.7, 0.9 | 1.0, 0.7, 0.9 |
| Their return, one with an old disk and one with an empty one | 1.6, **3.0**, 1.2 | 1.0, 0.9, 0.8 |
| The return of the killed nodes, with intact disks | **2.7**, 1.3, 0.9 | 1.2, 1.5, 1.1 |

The target is 2 s. Both misses are returns in which six JVMs started on the cores of the nine that served. The logs of the worse one show a node stalling for over a second
on its first leadership. With two starting JVMs no round missed. Separate machines were not measured.

Two causes of delay were removed:

- Followers waited four more timeouts whenever another voter had failed. With three voters no election can succeed then, but with five it is the very case to survive. They now wait only if no quorum is healthy.
- The first zone cut took 2.6 s, although the elections had ended within a second. The coordinators that were cut off held their requests for 2 s, awaiting an election that they could not hear.
  A node that reaches fewer than half of the members now gives up after 0.6 s. The simulated test had missed this, because its client used a gateway on the majority's side.

On a cluster that 0.4.0 had founded with one replica, under the same load, the count went to 3 in 44 s, to 5 in 27 s and back to 3 in 13 s. The slowest check-in of the run took 0.36 s.

## Tests that changed

| Test | Change |
|---|---|
| `CatchUpTest.snapshotTransferContinuesAfterThePeerWasSilent` | It failed on 18 of 20 seeds. The guess was that the leader released its log too early. But in every failure the follower had a lag of 0, and the test then cut it off once more, for twice the retention. It now does so only during the catch-up, on four seeds. |
| `PlacementTest.tooFewNodesAreRefused` | A file may name more replicas than founders once the cluster has grown. `impossibleReplicaCountIsRefused` replaces it. |
| `LargeTermTest` | Its forged message ends with all incarnations. |
