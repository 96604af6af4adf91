# Deadlock probes

**Problem.** One detector, on the leader of coordinator shard 0, received the lock waits of the whole cluster. Its hosts stalled on 96 machines,
and no cycle was broken while that shard had no leader. It also never saw a wait for an inherited intent.

**Decision.** Probes follow the wait-for edges, as in Chandy, Misra and Haas. [Locking](../docs/internals/lock-queues.md#deadlocks) has the steps.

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

| Version | Time to break a cycle: p50, ms | p99, ms | Check-in p50, ms | CPU for each commit, µs |
|---|--:|--:|--:|--:|
| Detector | 7.9 | 13.8 (13.3 to 15.2) | 9.1 | 287 |
| First version | 11.0 | 19.6 (18.9 to 21.2) | 9.8 | 295 |
| Detector, second comparison | 7.3 | 12.9 (12.7 to 16.3) | 8.1 | 274 |
| Final version | 6.0 | 12.5 (12.0 to 13.8) | 8.9 | 282 |

Every run had as many victims as the clients counted cycles. The 3% more CPU and the slower check-ins appear in both comparisons, and were not profiled.

Faults: 11 otherwise idle nodes on four cores of a busy machine, one cycle of a row and a document at a time over HTTP, one run of each version.

| Phase | Cycles | p50, ms | p99, ms | First version's p99, ms |
|---|--:|--:|--:|--:|
| Healthy | 824 | 2.8 | 10.7 | 10.0 |
| The 8 s after a row node is paused | 305 | 2.9 | 9.7 | 7.3 |
| The same for a document node | 197 | 3.9 | 16.5 | 9.4 |
| The 12 s after that node resumes | 254 | 5.8 | 17.5 | 10.1 |
| The 8 s after a coordinator node is paused | 325 | 2.8 | 9.9 | 7.3 |
| Coordinator shards 0 and 3 of five, and the metadata shard, without a leader | 1,117 | 2.9 | 10.1 | 12.6 |

The two phases of the document node miss the target of 15 ms. The cause is not known.

In the simulator, draining a queue of 50 one-shots on one key took 65 probe messages, and one of 500 took 671.
