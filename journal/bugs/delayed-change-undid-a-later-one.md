# A delayed or cancelled drop destroyed later data

| Name | Found by | How it showed | Cause | Fix |
|---|---|---|---|---|
| `leads-1` | a tester who followed up earlier leads | A delayed `table drop` destroyed the table that was created again | The Java client answered STALE_CHANGE with a new token, because a lagging node could issue a stale one | A node reads the newest metadata for a token. Only an additive change takes a second token. |
| `clients-3` | a tester of the clients | A drop was sent after its cancellation or interrupt | The caller held a derived future, which no sender checked | `ChangeCall` is checked before each send |
| `feed-2` | a tester of the feed | A delayed drop applied after a repeated creation was acknowledged | A change that altered nothing was not logged | It logs a fence for its subject |
| `core-7` | a tester of the core | A delayed `table drop-column` or `cluster set` undid a later change | Those of `leads-1` and `feed-2` | Those of `leads-1` and `feed-2` |
| `core-8` | a tester of the core | A delayed `cluster vouch` applied to a later start on an older disk, and a commit was lost | That of `leads-1` | That of `leads-1` |

Changes of columns, settings and members, and vouching, use the same client code. All but vouching, whose token names the nodes' starts, use the same fence.

**Tests.** `ChangeCallTest`, and the five last cases of `DelayedChangeTest`.

**Avoided.** One log entry for each repeated creation would let an application's starts expire every token, so a subject has only one fence. Concurrent repeats share
one write: 1,500 at once succeed in the simulator. A token cannot require the metadata leader, because vouching must work without one, so the node's own copy serves after 1 s.

**Cost.** A token takes a read of the metadata shard, and a repeated creation a write. A destructive change or a change of members that overlaps another request for its subject now fails,
and its caller must repeat it.

**Limit.** The Java client and the commands of release 0.3.0 still take new tokens.
