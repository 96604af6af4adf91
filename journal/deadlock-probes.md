# Deadlock probes

**Problem.** One detector, on the leader of coordinator shard 0, received the lock waits of the whole cluster. Its hosts stalled on 96 machines,
and no cycle was broken while that shard had no leader. It also never saw a wait for an inherited intent.

**Decision.** Probes follow the wait-for edges, as in Chandy, Misra and Haas. [Locking](../docs/internals/locking.md#deadlocks) has the steps.

| Choice | Rejected option | Reason |
|---|---|---|
| A probe starts at a key's holders. | One probe for each waiter | Each hand-over of a queue of n would start n probes. |
| Any holder on the path closes a cycle. | Only a return to the first key does. | Keys with the same holders can share a probe, and upgrades need no special case. |
| The members' coordinators confirm a cycle (R87). | Abort as soon as the probe returns. | A probe's first edge is several hops old. Confirmation costs at most one hop for each coordinator shard in the cycle. |
| The oldest member's coordinator chooses the victim, and remembers it. | The shard that finds the cycle chooses. | The age penalty depends on waiter counts, so two probes of one cycle could abort two members. |
| Past 16 members, only the probe of the member with the highest hash continues. | A limit on the path, or ranking from the first hop | A limit misses long cycles. With ranking alone, the wait that closes a cycle often would not find it. |
| A wait for an inherited intent is a wait on a lock that the intent's owner is given. | A second kind of edge | The lock table's timeouts, limits and inspection apply. The separate listeners and their 500 ms limit are deleted. |

The age penalty now counts a transaction's waiters on one shard, where the detector summed those of all shards.
A member can still end during the hops between its confirmation and the abort, as it could between a report and the detector's abort.

## Measurements

**The first version was too slow.** It delayed every probe by 2 to 4 ms and started it with an empty path. In the simulator that broke cycles in 4 to 7 ms,
but loaded nodes need longer for a hop. A later step of an interactive transaction now probes at once, with itself on the path, which also saves two hops.

`bench deadlock --rate 40000 --duration 15 --warm-up 20 --vehicles 400000` on 32 cores, about 260 cycles a second; medians and ranges of three runs:

| Version | Time to break a cycle: p50, ms | p99, ms |
|---|--:|--:|
| Detector | 7.9 | 13.8 (13.3 to 15.2) |
| First version | 11.0 | 19.6 (18.9 to 21.2) |

Faults, with the first version: 11 otherwise idle nodes on four cores of a busy machine, one cycle of a row and a document at a time over HTTP, one run.

| Phase | Cycles | p50, ms | p99, ms |
|---|--:|--:|--:|
| Healthy | 896 | 5.2 | 10.0 |
| The 8 s after a row node is paused | 438 | 4.6 | 7.3 |
| The same for a document node | 380 | 4.7 | 9.4 |
| The same for a coordinator node | 525 | 3.9 | 7.3 |
| Coordinator shards 0 and 3 of five, and the metadata shard, without a leader | 1,099 | 5.6 | 12.6 |

In the simulator, draining a queue of 50 one-shots on one key took 65 probe messages, and one of 500 took 671.
