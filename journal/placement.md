# Placement and self-healing

## The plan is stored, not recomputed

A planner that runs on a half-moved cluster can change its mind and move a shard twice. The desired placement is
computed once, in the same metadata write that changes a node's state. The rebalancer only starts moves toward it.

Triples bound each node's replication traffic to two peers, but regrouping eight nodes after one of nine dies would copy
most shards. So triples are formed only when the node count is a multiple of three. Otherwise the planner fills
vacancies and moves single replicas. With 12 shards on 9 nodes, losing one copies its 4 replicas, and its return copies 4.

## Stale metadata is the danger

A node's copy of the metadata is saved in the background and can be as old as its disk. Three ways in which that could
lose data were found on paper, and closed:

- A node deletes a replica that a newer version gave it. It now deletes nothing until a linearizable read of the
  metadata has succeeded since its start.
- Three empty nodes derive the first placement from the configuration file and found a rival of a shard that has moved.
  The same read now precedes the creation of a replica. The metadata shard cannot wait for that read (see below), and `founding_nodes` keeps appended nodes out of the first placement.
- A new leader repeats a superseded move, onto nodes that are about to delete their replicas. Raft configurations now
  carry the move's version.

Vouching bypasses the metadata shard, which may be stalled itself. The request names the target's current start, so that
a delayed copy cannot vouch for a disk that was damaged later.

## A rival of the metadata shard

The metadata shard was exempt from the rule above, because it may need the node in order to be read. So once it had moved, its three
founders founded a rival if all started with empty disks.

| Option | Verdict |
|---|---|
| A one-time `cluster init` command | Exact, but every deployment gains a step, and automation that repeats it founds the rival again |
| A marker beside `cluster.yaml` | That directory is often read-only, and is rebuilt with the machine |
| Forbid an empty log to campaign without permission | Two empty founders still elect a third whose replica predates the move |
| Create the replica only after every node has answered | One empty disk, one rebooted peer and any unrelated node down would stall the shard |
| Survey the peers; a majority that holds replicas also suffices | Chosen |

The cost is that a new cluster waits for all of its nodes, and for 0.7 s so that nodes missing from an outdated `cluster.yaml` can
reconnect. What remains cannot be decided by any rule: three empty nodes whose file lists nobody else, and whom nobody contacts, are
the same as a new cluster. Three founders that are all *restored* to images from before the move are not guarded against either.

45,000 seeds then failed twice. One was an older defect of the same kind: a node created a learner, could not store the metadata on its
full disk, restarted with the copy from when it had held the shard alone, and led a rival. No replica is now created before its placement
is stored. The other was caused by that gate: one failed write of the copy held the shard up for the 5 s until the retry, now 0.5 s.

## Leaders

A leader returns to the preferred node once that has kept up for 2 s. In simulation a handover delays the transactions
in flight by 30 to 90 ms. With real processes at 20,000 check-ins/s, the stop of a node was barely visible, but the
return of its leaderships gave one second with a p99 of 220 to 860 ms.

The cause is a new JVM that receives all of its leaderships at once and runs the leader's code interpreted. They now
return 500 ms apart, so that the first one warms the code up. Restarting one document node and one coordinator node at
the same rate then gave a worst second of 123 ms. Both figures are from single runs on a busy machine. On separate machines
500 ms was too short; [failover.md](failover.md) has the rest.

## Not done

Shards count equally, so the planner does not spread hot shards. Shards are not split.

## Growth and restarts on one machine

Single runs of the check-in with 2,000,000 vehicles. All nodes and the generator shared one 32-core machine with other
work (load average 55 to 80), so the latencies are upper bounds, and more nodes add no capacity here.

| Command | Change | Failed | Audit | p99 | Slowest |
|---|---|--:|---|--:|--:|
| `bin/bench-membership grow 20000 35` | 9 to 18 nodes in 17 s | 0 of 698,586 | passed | 938 ms | 2.9 s |
| `bin/bench-membership restart 20000 70` | Nine restarts in 87 s, the first 70 s under load; leaderships still returned all at once | 0 of 1,401,136 | passed | 114 ms | 1.0 s |
