# Replica groups and slow followers

## The problem

Moving leaders does not help a group of three that has two slow machines: its quorum needs a slow follower, and its third machine leads everything.
[On 24 machines](separate-machines-0.7.0.md) some group was in that state in 55% of the seconds.

## Disjoint and overlapping groups

A model places 72 shards on machines that are drawn at random from `support/traces/steal.csv`, 200 times. A machine is slow from 2 cores of steal, and gives each shard to its first healthy follower.
A check-in needs five random shards. These are counts, and no measured latencies.

| Machines | Groups | Seconds with a slow quorum | Check-ins that need one | Shards of the busiest leader, in shares: mean; 90th percentile |
|--:|---|--:|--:|--:|
| 12 | **Disjoint, the same for all roles** | 28% | 22% | 1.8; 3.0 |
| 12 | Disjoint, different for each role | 42% | 24% | 1.6; 2.0 |
| 12 | Scattered | 57% | 25% | 1.5; 1.8 |
| 24 | **Disjoint, the same for all roles** | 47% | 27% | 2.3; 3.0 |
| 24 | Disjoint, different for each role | 64% | 28% | 1.8; 2.3 |
| 24 | Scattered | 74% | 29% | 1.8; 2.0 |

The guess was that overlapping groups would shorten the tail. They only spread the load: as many check-ins need a slow follower, in more of the seconds, and each node would replicate to more peers.
So the groups stay disjoint, and [the policy](slow-nodes.md) limits what a healthy node takes.

Moving only the row shards off such a group would cut the check-ins that need it from 76% to 44% with four groups, which leaves the p99 where it is. It was not built.
In every layout far more than 1% of the check-ins wait for a slow follower. So that follower's acknowledgement bounds the p99 of three replicas, unless all replicas of a slow machine move.

## The wake-ups of an acknowledgement

Counted in the code:

| Step | All loops on the network thread | Loops on other threads |
|---|--:|--:|
| The append arrives | 1 | 2 |
| The log's writer starts | 1 | 1 |
| The write and its sync complete | 2 | 2 |
| The reply leaves | 1 | 2 |

A node that leads nothing used 0.04 to 0.08 of a core in its loops at 25,000 check-ins a second, against 0.35 as a leader. Below 0.6 the scheduler puts all loops on the network thread, so giving up the last shard yields the left column.
On 12 machines at 555,000 a second, the slow node did run one such thread, and its peers four to eight.

| Further option | Saves | Why not |
|---|---|---|
| Write and sync on the network thread | 2 | A stalled disk would silence the node's heartbeats. |
| `O_DSYNC` | Up to 1 | It merges a full disk and a failed sync into one error ([disk-bytes.md](disk-bytes.md)). |
| No pacing on a slow node | 0 | A timer's wake-up replaces that of the next frame. |
| Spinning before parking | Up to 3 | On a contended host it may add steal. Only separate machines could show that, and it was not tried. |
