# Repairing a damaged log (R41)

A node whose write-ahead log failed a checksum stopped until an operator emptied its directory, although its peers had everything.

| Option | Verdict |
|---|---|
| Fetch only the damaged entries from peers | A frame holds the entries, votes and incarnations of many shards, and a damaged one does not say whose. It needs a new protocol. |
| Rename the log and the checkpoints, and copy everything | The first plan. It needs room for a second copy of the node's data, and transfers terabytes because of one bit. |
| **Rename only the log** | A checkpoint holds only committed state and has its own checksums. An empty log beside it was already safe: the replica counts as empty, and probes. |

The new log has a new run id, so the old sync marker proves nothing and need not be cleared. Only the old log listed the node's shards, so the repair also deletes the
checkpoints of shards that are no longer placed there.

A running node finds damage when it reads an old entry. Halting would need a supervisor, and replacing the shared log under all loops would be a second start-up path.
So only that replica discards its log. The bad frame stays on disk until its segment is recycled, and a restart before that repairs the whole log.

`LogRepairTest` cuts the power at each of a repair's first 16 disk operations. Of 600 simulator seeds, 72 repaired a log. In 12 a node still stopped for corruption, which it does for damage
during a repair or to its identity file. `SimulationTest` now requires the counter of repairs in place of that of such stops.
